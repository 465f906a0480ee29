/** What the parts of one client share on a loop: the list of servers, requests and the history. */
package io.weft.client.context;

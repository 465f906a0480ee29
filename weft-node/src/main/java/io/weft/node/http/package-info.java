/** The HTTP server: publishing, reading, groups and the files of the web page. */
package io.weft.node.http;

/** The service that clients and operators call first, on any node. */
package io.weft.core.api;

/** The root's record of segments and their copies, with repair orders and retention. */
package io.weft.core.catalog;

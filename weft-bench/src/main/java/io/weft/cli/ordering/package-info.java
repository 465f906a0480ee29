/** The benchmark of the ordering layer alone. */
package io.weft.cli.ordering;

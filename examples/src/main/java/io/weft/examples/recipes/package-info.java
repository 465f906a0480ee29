/** Short programs to copy from. */
package io.weft.examples.recipes;

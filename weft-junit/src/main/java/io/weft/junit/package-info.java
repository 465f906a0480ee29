/** A cluster for the JUnit tests of applications. */
package io.weft.junit;

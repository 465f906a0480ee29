/** Works out from the topic index what groups and readers have left to read, and what was deleted before they read it. */
package io.weft.core.lag;

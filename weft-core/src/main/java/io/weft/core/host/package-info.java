/** What a role needs of its process: disks, loops and settings. */
package io.weft.core.host;

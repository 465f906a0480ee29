/** The settings that belong to the whole cluster. */
package io.weft.core.settings;

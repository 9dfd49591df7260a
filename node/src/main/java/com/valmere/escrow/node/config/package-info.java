/** A node's configuration file. */
package com.valmere.escrow.node.config;

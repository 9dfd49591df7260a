/** Clients of a deployment's HTTP APIs, with its tokens and certificates. */
package com.valmere.escrow.admin.api;

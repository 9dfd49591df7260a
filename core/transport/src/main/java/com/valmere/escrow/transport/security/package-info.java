/** Certificates, their authority, and API tokens. */
package com.valmere.escrow.transport.security;

/** HTTP requests, responses and problems, independent of any server. */
package com.valmere.escrow.runtime.http;

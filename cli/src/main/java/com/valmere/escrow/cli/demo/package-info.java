/** The guided demonstration of a cut and its recovery. */
package com.valmere.escrow.cli.demo;

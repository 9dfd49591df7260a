/** A Kafka Connect source connector that copies the feed to a topic. It runs in a Connect worker, never in a node. */
package com.valmere.escrow.kafka;

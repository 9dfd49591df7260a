package com.valmere.escrow.transport.security;

import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.Map;

/**
 * Everything with which one node authenticates itself, its peers and its clients. It is one file, so that a rotation
 * replaces it atomically.
 *
 * @param authorities the DER certificates of the authorities that the node trusts
 * @param minGenerations for each peer with revoked certificates, the lowest {@link CertificateSubject#generation} that
 *     is still valid
 * @param giftCardSecret keys the hash of gift-card codes; empty on a hub node
 */
public record NodeCredentials(
        CertifiedKey key,
        List<byte[]> authorities,
        Map<NodeId, Integer> minGenerations,
        List<TokenHash> tokens,
        byte[] giftCardSecret) {
    public NodeCredentials withCertificate(byte[] certificate) {
        return new NodeCredentials(
                new CertifiedKey(key.privateKey(), certificate), authorities, minGenerations, tokens, giftCardSecret);
    }
}

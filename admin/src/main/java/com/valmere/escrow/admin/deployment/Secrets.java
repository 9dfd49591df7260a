package com.valmere.escrow.admin.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.node.ChainIdFile;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.node.config.GroupSecret;
import com.valmere.escrow.node.config.HubSecret;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.CertificateAuthority;
import com.valmere.escrow.transport.security.CertificateSubject;
import com.valmere.escrow.transport.security.CertifiedKey;
import com.valmere.escrow.transport.security.NodeCredentials;
import com.valmere.escrow.transport.security.TokenHash;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * The content of a deployment's {@code secrets.json}, which stays with the operator. Its collections are mutable.
 *
 * @param authorities the trusted authorities, oldest first: one, or two during a rotation
 * @param issuerIndex the authority that issues certificates
 * @param tokens the valid tokens by {@link TokenName}, newest first
 * @param generations the current certificate generation of each node that was ever revoked
 * @param giftCardSecret for the stores' {@link GiftCardHasher}. It never changes, because every card's key depends on it.
 * @param hubSecret the {@link HubSecret}. It is null until the first authority is replaced, from whose key it derives.
 */
public record Secrets(
        List<CertifiedKey> authorities,
        int issuerIndex,
        Map<String, List<String>> tokens,
        Map<NodeId, Integer> generations,
        byte[] giftCardSecret,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] hubSecret) {
    private static final int TOKEN_SIZE_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    static Secrets generate() {
        return new Secrets(
                new ArrayList<>(List.of(CertificateAuthority.generateAuthorityKey())),
                0,
                new TreeMap<>(),
                new HashMap<>(),
                GiftCardHasher.createSecret(generateBytes(GiftCardHasher.SECRET_SIZE_BYTES)),
                null);
    }

    Secrets withIssuerIndex(int index) {
        return new Secrets(authorities, index, tokens, generations, giftCardSecret, getHubSecret());
    }

    /** Stores never have an authority's key, and a deployment of release 0.3.0 needs no new random value. */
    private byte[] getHubSecret() {
        return hubSecret != null ? hubSecret : deriveSecret(authorities.getFirst(), "hub secret");
    }

    /** Identifies the chain to its hubs, which must not have the gift-card secret. */
    public String computeChainId() {
        return ChainIdFile.computeChainId(giftCardSecret);
    }

    /** Returns the newest token of {@code name}. */
    public String getToken(TokenName name) {
        return getValidTokens(name).getFirst();
    }

    public List<String> getValidTokens(TokenName name) {
        List<String> validTokens = tokens.get(name.toString());
        if (validTokens == null) {
            throw new IllegalArgumentException(
                    "the deployment has no token " + name + ", because it never had store " + name.store());
        }
        return validTokens;
    }

    /** Generates the tokens that {@code node} accepts, where they do not exist yet. */
    void generateMissingTokens(NodeId node) {
        for (TokenName name : TokenName.listAcceptedBy(node)) {
            tokens.computeIfAbsent(name.toString(), _ -> new ArrayList<>(List.of(generateToken(name.toString()))));
        }
    }

    static String generateToken(String name) {
        return name + "_" + Base64.getUrlEncoder().withoutPadding().encodeToString(generateBytes(TOKEN_SIZE_BYTES));
    }

    private static byte[] generateBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    int getGeneration(NodeId node) {
        return generations.getOrDefault(node, 0);
    }

    public CertificateAuthority createIssuer() {
        return new CertificateAuthority(authorities.get(issuerIndex));
    }

    /** Writes new credentials for {@code node}, after the group secret that they need. Thread-safe while the collections do not change. */
    void writeCredentials(NodePlacement node, int generation, Path credentialsFile) throws IOException {
        if (node.id().role() == NodeId.Role.STORE) {
            ConfigFiles.writeJson(GroupSecret.getFile(credentialsFile), deriveGroupSecret(node.id()));
        } else {
            ConfigFiles.writeJson(HubSecret.getFile(credentialsFile), new HubSecret(getHubSecret()));
        }
        ConfigFiles.writeJson(credentialsFile, issueCredentials(node, generation));
    }

    /** Depends on the issuer's key, which no node has, and which a rotation replaces if this file has leaked. */
    private GroupSecret deriveGroupSecret(NodeId node) {
        int revocationCount =
                node.getGroupMembers().stream().mapToInt(this::getGeneration).sum();
        return new GroupSecret(
                revocationCount,
                deriveSecret(authorities.get(issuerIndex), "group secret " + node.group() + "/" + revocationCount));
    }

    private static byte[] deriveSecret(CertifiedKey authority, String context) {
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveData(HKDFParameterSpec.ofExtract()
                            .addIKM(authority.privateKey())
                            .thenExpand(context.getBytes(StandardCharsets.UTF_8), GiftCardHasher.SECRET_SIZE_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks HKDF-SHA256", e);
        }
    }

    /** Returns credentials with a new private key. Thread-safe while the collections do not change. */
    private NodeCredentials issueCredentials(NodePlacement node, int generation) {
        CertificateSubject subject = new CertificateSubject(node.id(), generation);
        Map<NodeId, Integer> minGenerations = new HashMap<>(generations);
        minGenerations.keySet().removeIf(peer -> !node.id().canCommunicateWith(peer));
        return new NodeCredentials(
                createIssuer().issueNodeKey(subject, node.advertisedHost()),
                authorities.stream().map(CertifiedKey::certificate).toList(),
                minGenerations,
                TokenName.listAcceptedBy(node.id()).stream()
                        .flatMap(name ->
                                getValidTokens(name).stream().map(token -> TokenHash.ofToken(name.role(), token)))
                        .toList(),
                node.id().role() == NodeId.Role.STORE ? giftCardSecret : new byte[0]);
    }

    @Override
    public String toString() {
        return "Secrets[redacted]";
    }
}

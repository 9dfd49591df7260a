package com.valmere.escrow.transport.security;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Caller;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One version of a node's credentials, ready for use. Immutable: a rotation replaces the whole object. */
public final class Authenticator {
    private static final String PEER_PROTOCOL = "TLSv1.3";

    /** The key store is in memory only. PKCS12 would run 20,000 rounds of PBKDF2 on an empty password for each context. */
    private static final String KEY_STORE_TYPE = "JKS";

    /** At a heal, every node of a host verifies three hubs at once. One thread a node leaves the event loops a larger share of the cores. */
    private static final ForkJoinPool STORE_HANDSHAKE_POOL = new ForkJoinPool(1);

    private final NodeId node;
    private final X509Certificate certificate;
    private final int generation;
    private final Authorities authorities;
    private final Map<NodeId, Integer> minGenerations;
    private final Map<ByteString, Caller> callerByDigest;
    private final SslContext peerClientContext;
    private final SslContext peerServerContext;
    private final SslContext httpsContext;
    private final @Nullable ByteString groupSecret;

    /** Fails unless {@code credentials} belong to {@code node}. */
    public Authenticator(NodeId node, NodeCredentials credentials) throws GeneralSecurityException, SSLException {
        this.node = node;
        groupSecret = null;
        PrivateKey privateKey = credentials.key().parsePrivateKey();
        certificate = CertifiedKey.parseCertificate(credentials.key().certificate());
        CertificateSubject subject = CertificateSubject.parse(certificate);
        generation = subject.generation();
        NodeId owner = subject.node();
        if (!owner.equals(node)) {
            throw new CertificateException("the certificate belongs to " + owner + ", not to " + node);
        }
        authorities = new Authorities(credentials.authorities());
        minGenerations = credentials.minGenerations();
        callerByDigest = new HashMap<>();
        credentials
                .tokens()
                .forEach(token -> callerByDigest.put(
                        ByteString.fromHex(token.sha256()), token.role().createCaller(node)));
        // A peer is identified by its certificate's subject, not by a host name: see identifyPeer.
        peerClientContext = SslContextBuilder.forClient()
                .keyManager(privateKey, certificate)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(authorities)
                .endpointIdentificationAlgorithm(null)
                .protocols(PEER_PROTOCOL)
                .build();
        peerServerContext = SslContextBuilder.forServer(privateKey, certificate)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(authorities)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(PEER_PROTOCOL)
                .build();
        // Without a trust manager of its own, the context would load the JDK's public authorities.
        httpsContext = SslContextBuilder.forServer(privateKey, certificate)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(authorities)
                .build();
    }

    private Authenticator(
            Authenticator original, Map<ByteString, Caller> callerByDigest, @Nullable ByteString groupSecret) {
        this.groupSecret = groupSecret;
        this.node = original.node;
        this.certificate = original.certificate;
        this.generation = original.generation;
        this.authorities = original.authorities;
        this.minGenerations = original.minGenerations;
        this.callerByDigest = callerByDigest;
        this.peerClientContext = original.peerClientContext;
        this.peerServerContext = original.peerServerContext;
        this.httpsContext = original.httpsContext;
    }

    /** Returns a copy that accepts {@code token} and no other. */
    public Authenticator withOnlyToken(TokenRole role, String token) {
        return new Authenticator(this, Map.of(computeDigest(token), role.createCaller(node)), null);
    }

    /** Returns a copy that also accepts {@code namedTokens}. */
    public Authenticator withNamedTokens(List<NamedToken> namedTokens) {
        Map<ByteString, Caller> callers = new HashMap<>(callerByDigest);
        namedTokens.forEach(token -> callers.putIfAbsent(ByteString.fromHex(token.sha256()), token.createCaller()));
        return new Authenticator(this, callers, groupSecret);
    }

    public Authenticator withGroupSecret(byte[] secret) {
        return new Authenticator(this, callerByDigest, ByteString.copyFrom(secret));
    }

    public Optional<ByteString> findGroupSecret() {
        return Optional.ofNullable(groupSecret);
    }

    /** Returns the number of revoked certificate generations of the nodes in this node's group. */
    public int getGroupRevocationCount() {
        return node.getGroupMembers().stream()
                .mapToInt(member -> minGenerations.getOrDefault(member, 0))
                .sum();
    }

    /** Returns the client's end of {@link #createHttpsHandler}. */
    public SslHandler createHttpsClientHandler(ByteBufAllocator allocator) {
        return peerClientContext.newHandler(allocator);
    }

    /** The peer's certificate is verified off the event loop: a new leader's cold JVM takes over 100 ms for that. */
    public SslHandler createPeerHandler(ByteBufAllocator allocator, boolean isDialer) {
        return (isDialer ? peerClientContext : peerServerContext)
                .newHandler(
                        allocator, node.role() == NodeId.Role.STORE ? STORE_HANDSHAKE_POOL : ForkJoinPool.commonPool());
    }

    public SslHandler createHttpsHandler(ByteBufAllocator allocator) {
        return httpsContext.newHandler(allocator);
    }

    /**
     * Returns the node that a certificate names, once a handshake has verified its signature. Fails if the certificate
     * is revoked or expired, or if its authority was retired after that handshake.
     */
    public NodeId identifyPeer(X509Certificate peerCertificate) throws CertificateException {
        CertificateSubject subject = CertificateSubject.parse(peerCertificate);
        subject.requireNotRevoked(minGenerations);
        authorities.getIssuer(peerCertificate);
        if (isExpired(subject.node(), peerCertificate)) {
            Instant expiryTime = CertificateValidity.parse(peerCertificate).expiryTime();
            throw new CertificateException("the certificate of " + subject.node() + " expired at " + expiryTime);
        }
        return subject.node();
    }

    /**
     * A store does not trust its own clock. It knows only that its certificate's issue time has passed, and applies that
     * to the hubs alone, because its nodes must form a quorum at any date.
     */
    public boolean isExpired(NodeId peer, X509Certificate peerCertificate) {
        Instant expiryTime = CertificateValidity.parse(peerCertificate).expiryTime();
        return switch (node.role()) {
            case HUB -> expiryTime.isBefore(Instant.now());
            case STORE ->
                peer.role() == NodeId.Role.HUB
                        && expiryTime.isBefore(
                                CertificateValidity.parse(certificate).issueTime());
        };
    }

    /** Fails unless {@code extended} is this node's certificate, signed again with the same or a later expiry. */
    public void verifyExtension(X509Certificate extended) throws CertificateException {
        authorities.verifySignature(extended);
        if (!extended.getPublicKey().equals(certificate.getPublicKey())
                || !extended.getSubjectX500Principal().equals(certificate.getSubjectX500Principal())) {
            throw new CertificateException(
                    "the certificate is not for the key and subject that " + node + " has loaded");
        }
        if (CertificateValidity.parse(extended).expiryTime().isBefore(getExpiryTime())) {
            throw new CertificateException("the certificate expires before the current one, at " + getExpiryTime());
        }
    }

    /** Returns null for an unknown token. The timing depends only on digests, which reveal nothing about valid tokens. */
    public @Nullable Caller findCaller(String token) {
        return callerByDigest.get(computeDigest(token));
    }

    private static ByteString computeDigest(String token) {
        return UnsafeByteOperations.unsafeWrap(Sha256.computeDigest(token));
    }

    /** Returns the {@link CertificateSubject#generation} of this node's certificate. */
    public int getGeneration() {
        return generation;
    }

    /** Returns whether a trusted authority made {@code signature} with {@link CertificateAuthority#signText}. */
    public boolean isSignedByAuthority(String text, byte[] signature) {
        return authorities.hasSignedText(text, signature);
    }

    public Instant getExpiryTime() {
        return CertificateValidity.parse(certificate).expiryTime();
    }

    /** Returns when the newest authority expires, after which some HTTPS clients refuse the node. */
    public Instant getAuthorityExpiryTime() {
        return List.of(authorities.getAcceptedIssuers()).getLast().getNotAfter().toInstant();
    }
}

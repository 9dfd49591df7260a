package com.valmere.escrow.admin.api;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.CertificateSubject;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** Rejects the revoked certificates of nodes, so that a command sends no token to the holder of a stolen key. */
final class GenerationChecker extends PKIXCertPathChecker {
    private final Map<NodeId, Integer> minGenerations;

    GenerationChecker(Map<NodeId, Integer> minGenerations) {
        this.minGenerations = Map.copyOf(minGenerations);
    }

    @Override
    public void init(boolean isForward) {}

    @Override
    public boolean isForwardCheckingSupported() {
        return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
        return Set.of();
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
            throws CertPathValidatorException {
        try {
            CertificateSubject.parse((X509Certificate) certificate).requireNotRevoked(minGenerations);
        } catch (CertificateException e) {
            throw new CertPathValidatorException(e.getMessage(), e);
        }
    }
}

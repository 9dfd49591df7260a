package com.valmere.escrow.node;

import com.valmere.escrow.node.config.ExtendedCertificate;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.Base64;
import java.util.Map;
import tools.jackson.core.JacksonException;

/** Receives an extended certificate. */
final class CertificateEndpoint {
    private static final String FIELD = "certificate";

    private CertificateEndpoint() {}

    static void register(Routes routes, EventLoop loop, CredentialsFile credentials) {
        Routes.Access access =
                credentials.getNode().role() == NodeId.Role.HUB ? Routes.Access.ADMIN : Routes.Access.REPAIR;
        routes.add("PUT", "/v1/certificate", access, request -> {
            ExtendedCertificate extended = parseBody(request.getBody());
            return loop.runInBackground(() -> saveCertificate(credentials, extended));
        });
    }

    private static ExtendedCertificate parseBody(byte[] body) {
        try {
            return new ExtendedCertificate(Base64.getDecoder()
                    .decode(Json.MAPPER.readTree(body).required(FIELD).asString()));
        } catch (JacksonException | IllegalArgumentException _) {
            throw Problem.ofInvalidField(FIELD, "must be a Base64 string in a JSON object");
        }
    }

    private static HttpResponse saveCertificate(CredentialsFile credentials, ExtendedCertificate extended)
            throws IOException {
        try {
            credentials.saveCertificate(extended);
            return HttpResponse.ofJson(200, Map.of("status", "saved"));
        } catch (CertificateException e) {
            return Problem.ofInvalidField(FIELD, "is refused: " + e.getMessage())
                    .toResponse();
        }
    }
}

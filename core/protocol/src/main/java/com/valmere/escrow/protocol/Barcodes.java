package com.valmere.escrow.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between the forms of a GTIN that zero padding does not make equal. Each needs a valid check digit. */
final class Barcodes {
    private static final int UPC_E_LENGTH = 8;
    private static final int UPC_A_LENGTH = 12;

    private Barcodes() {}

    static boolean isFullGtin(String text) {
        return text.length() >= UPC_A_LENGTH
                && text.length() <= Skus.GTIN_LENGTH
                && Skus.isAllDigits(text)
                && hasValidCheckDigit(text);
    }

    /**
     * Returns the UPC-A that {@code text} stands for, its UPC-E, and the 11 digits that a spreadsheet leaves of it, as
     * far as they exist. The list is empty unless {@code text} is one of those, or the UPC-A with more leading zeros.
     */
    static List<String> listUpcForms(String text) {
        String upcA = Skus.isAllDigits(text) ? convertToUpcA(text) : null;
        if (upcA == null || !hasValidCheckDigit(upcA)) {
            return List.of();
        }
        List<String> forms = new ArrayList<>(List.of(upcA));
        compressUpcA(upcA).ifPresent(forms::add);
        if (upcA.startsWith("0") && !upcA.startsWith("00")) {
            forms.add(upcA.substring(1));
        }
        return text.endsWith(upcA) || forms.contains(text) ? forms : List.of();
    }

    private static @Nullable String convertToUpcA(String digits) {
        return switch (digits.length()) {
            case UPC_E_LENGTH -> expandUpcE(digits);
            case UPC_A_LENGTH - 1 -> "0" + digits;
            case UPC_A_LENGTH -> digits;
            case UPC_A_LENGTH + 1, Skus.GTIN_LENGTH ->
                digits.startsWith("0") ? convertToUpcA(digits.substring(1)) : null;
            default -> null;
        };
    }

    /** The digit before the check digit says where the zeros were suppressed. */
    private static String expandUpcE(String upcE) {
        char mode = upcE.charAt(6);
        String payload = switch (mode) {
            case '0', '1', '2' -> upcE.substring(0, 3) + mode + "0000" + upcE.substring(3, 6);
            case '3' -> upcE.substring(0, 4) + "00000" + upcE.substring(4, 6);
            case '4' -> upcE.substring(0, 5) + "00000" + upcE.charAt(5);
            default -> upcE.substring(0, 6) + "0000" + mode;
        };
        return payload + upcE.charAt(7);
    }

    /** Only number systems 0 and 1 have a UPC-E. If several modes fit, the standard takes the first. */
    private static Optional<String> compressUpcA(String upcA) {
        if (upcA.charAt(0) > '1') {
            return Optional.empty();
        }
        return Stream.of(
                        upcA.substring(0, 3) + upcA.substring(8, 11) + upcA.charAt(3),
                        upcA.substring(0, 4) + upcA.substring(9, 11) + '3',
                        upcA.substring(0, 5) + upcA.charAt(10) + '4',
                        upcA.substring(0, 6) + upcA.charAt(10))
                .map(payload -> payload + upcA.charAt(11))
                .filter(upcE -> expandUpcE(upcE).equals(upcA))
                .findFirst();
    }

    private static boolean hasValidCheckDigit(String digits) {
        int sum = 0;
        for (int index = 0; index < digits.length(); index++) {
            int weight = (digits.length() - index) % 2 == 0 ? 3 : 1;
            sum += weight * (digits.charAt(index) - '0');
        }
        return sum % 10 == 0;
    }
}

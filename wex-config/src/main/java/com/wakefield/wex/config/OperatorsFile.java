package com.wakefield.wex.config;

import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** operators.csv: {@code operator,secret} of each person or program that may use {@code wex admin}. */
public final class OperatorsFile {
    public static final String NAME = "operators.csv";

    /** The operator of a new cluster. */
    public static final String FIRST_OPERATOR = "admin";

    private OperatorsFile() {}

    public static List<Credentials> read(Path file) {
        Map<String, Credentials> operatorsByName = new LinkedHashMap<>();
        try (CsvReader csv = CsvReader.open(file, "operator", "secret")) {
            while (csv.nextRow()) {
                String name = csv.parseValue(csv.findColumn("operator"), Names::requireValid);
                String secret = csv.parseValue(csv.findColumn("secret"), Secrets::requireMinLength);
                if (operatorsByName.put(name, new Credentials(name, secret)) != null) {
                    throw csv.createError("operator " + name + " is listed twice");
                }
            }
        }
        if (operatorsByName.isEmpty()) {
            throw new InputException(file, "expected at least one operator");
        }
        return List.copyOf(operatorsByName.values());
    }

    public static void write(Path file, List<Credentials> operators) {
        TextFiles.writeSecret(
                file,
                CsvText.format(
                        List.of("operator", "secret"),
                        operators,
                        operator -> List.of(operator.username(), operator.password())));
    }
}

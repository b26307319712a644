package com.wakefield.wex.config.accounts;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** operators.csv: {@code operator,secret} of each person or program that may use {@code wex admin}. */
public final class OperatorsFile {
    public static final String NAME = "operators.csv";

    /** The operator of a new cluster. */
    public static final String FIRST_OPERATOR = "admin";

    private OperatorsFile() {}

    public static List<Credentials> read(Path file) {
        List<Credentials> operators = new ArrayList<>();
        try (CsvReader csv = CsvReader.open(file, "operator", "secret")) {
            while (csv.nextRow()) {
                String name = csv.parseValue(csv.findColumn("operator"), Names::requireValid);
                String secret = csv.parseValue(csv.findColumn("secret"), Secrets::requireMinLength);
                csv.requireUnique("operator " + name);
                operators.add(new Credentials(name, secret));
            }
        }
        if (operators.isEmpty()) {
            throw new InputException(file, "expected at least one operator");
        }
        return operators;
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

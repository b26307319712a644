package com.wakefield.wex.cli.admin.inquiry;

import picocli.CommandLine.IExitCodeGenerator;

/** An inquiry has printed all that the partitions have journaled, but lacks what only other nodes record. */
final class PartialAnswerException extends RuntimeException implements IExitCodeGenerator {
    private static final long serialVersionUID = 1;
    private static final int EXIT_CODE = 3;

    PartialAnswerException(String message) {
        super(message);
    }

    @Override
    public int getExitCode() {
        return EXIT_CODE;
    }
}

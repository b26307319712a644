package com.wakefield.wex.cli.admin.inquiry;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import java.io.IOException;
import java.nio.file.Path;

/** A command that reads the current day from the nodes, and an earlier one from this host's files. */
abstract class InquiryCommand extends AdminSubcommand {
    @Override
    protected final void runCommand(AdminClient client) throws IOException {
        readRecords(new LiveRecords(client));
    }

    @Override
    protected final boolean runOnPastDay(Path directory) throws IOException {
        try (DayRecords records = new PastRecords(directory)) {
            readRecords(records);
        }
        return true;
    }

    abstract void readRecords(DayRecords records) throws IOException;
}

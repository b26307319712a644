package com.wakefield.wex.load.run;

import com.wakefield.wex.load.LoadOptions;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs load against an {@link EchoGateway}, and keeps the requests that the gateway received. */
final class LoadFixture {
    static final EchoGateway.Responder ACKNOWLEDGE_ALL = (session, request) -> EchoGateway.getAcknowledgement(request);

    final List<Received> received = new ArrayList<>();

    record Received(
            int session,
            Action action,
            long orderId,
            long firstOrderId,
            long symbol,
            int price,
            TimeInForce timeInForce,
            ReportType answer) {}

    LoadSummary runLoad(Path outputDirectory, EchoGateway.Responder responder, String... options)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of("--output=" + outputDirectory, "--no-warm-up", "--no-spin"));
        arguments.addAll(List.of(options));
        EchoGateway.Responder recorder = (session, request) -> {
            ReportType answer = responder.chooseAnswer(session, request);
            received.add(new Received(
                    session,
                    request.action(),
                    request.orderId(),
                    request.firstOrderId(),
                    request.symbol(),
                    request.price(),
                    request.timeInForce(),
                    answer));
            return answer;
        };
        try (EchoGateway gateway = new EchoGateway(recorder);
                LoadRun run = LoadRun.start(
                        gateway.createConfig(),
                        LoadOptions.parse(arguments.toArray(String[]::new)),
                        new PrintWriter(Writer.nullWriter()))) {
            return run.awaitSummary();
        }
    }
}

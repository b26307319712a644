package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.testsupport.RawSocket;
import com.wakefield.wex.testsupport.SimulatedLink;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Endpoint;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.liveness.ConnectProbe;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup knows its primary through the replication link, but cannot connect to the primary's FIX port. */
class FixPortTest {
    private static final Endpoint PRIMARY = new Endpoint("primary", 1);
    private static final Endpoint BACKUP = new Endpoint("backup", 1);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseMembersUntilThePrimaryAcceptsAgain(boolean isSilent) {
        new FixPort(simulation.startProcess(PRIMARY.host()).getLoop(), PRIMARY, new FixedRoute(true));
        new FixPort(simulation.startProcess(BACKUP.host()).getLoop(), BACKUP, new FixedRoute(false));
        SimulatedLink link = simulation.getNetwork().getLink(BACKUP.host(), PRIMARY.host());
        link.setBlocked(isSilent);
        link.setRefusing(!isSilent);

        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.ACCEPTED);
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.REFUSED);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.REFUSED);

        link.reset();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.ACCEPTED);
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.ACCEPTED);
    }

    @Test
    void shouldRefuseMembersWhileThePrimaryAcceptsButDoesNotReply() {
        SimulatedProcess primary = simulation.startProcess(PRIMARY.host());
        new FixPort(primary.getLoop(), PRIMARY, new FixedRoute(true));
        new FixPort(simulation.startProcess(BACKUP.host()).getLoop(), BACKUP, new FixedRoute(false));
        primary.pause();

        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.ACCEPTED);
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.REFUSED);

        primary.resume();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.ACCEPTED);
        assertThat(connectToBackup()).isEqualTo(ConnectProbe.Result.ACCEPTED);
    }

    @Test
    void shouldDisconnectAMemberWhoseLinkToThePrimaryIsSilent() {
        new FixPort(simulation.startProcess(BACKUP.host()).getLoop(), BACKUP, new FixedRoute(false));
        simulation.startProcess(PRIMARY.host()).getLoop().getNetwork().listen(PRIMARY, RawSocket::new);
        RawSocket member = new RawSocket(
                simulation.startProcess("member").getLoop().getNetwork().connect(BACKUP));

        simulation.runFor(Duration.ofSeconds(2));
        assertThat(member.isClosed()).isFalse();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(member.isClosed()).isTrue();
    }

    private ConnectProbe.Result connectToBackup() {
        ConnectProbe member = new ConnectProbe(simulation.startProcess("member").getLoop(), BACKUP);
        member.poll();
        simulation.runFor(Duration.ofMillis(1_200));
        return member.getResult();
    }

    private record FixedRoute(boolean isPrimary) implements FixPort.Route {
        @Override
        public void serveConnection(Socket socket, ArrivalEstimator arrivalEstimator) {
            new RawSocket(socket).send(new byte[1]);
        }

        @Override
        public Optional<Endpoint> findPrimaryEndpoint() {
            return isPrimary ? Optional.empty() : Optional.of(PRIMARY);
        }
    }
}

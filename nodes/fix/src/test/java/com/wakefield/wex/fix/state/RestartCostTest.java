package com.wakefield.wex.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.ProtocolVersion;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.FixAccountInputEncoder;
import com.wakefield.wex.protocol.codec.FixRequestInputEncoder;
import com.wakefield.wex.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.UUID;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node loads its whole snapshot before it serves, so that should depend on the open orders and not on the day. */
class RestartCostTest {
    private static final int SESSION = 1;
    private static final int SHORT_DAY_REQUEST_COUNT = 5_000;

    @AutoClose
    private final TestShard shard = new TestShard();

    private final SplittableRandom random = new SplittableRandom(1);
    private long lastSeqNum;

    @Test
    @ExpectedFailure(bug = 1142, message = "snapshot growth")
    void shouldLoadLittleMoreAfterTenTimesTheRandomClOrdIds() throws IOException {
        FixState.Day day = new FixState.Day(2027_01_08, 0, 1, 1, FixGatewayNode.MAX_CL_ORD_ID_COUNT);
        shard.applyInput(new UnsafeBuffer(StartDayInputs.encodeNewDay(day, 1)));
        shard.applyInput(Frame.encodeForVersion(
                new FixAccountInputEncoder(),
                ProtocolVersion.CURRENT,
                account -> account.session(SESSION).memberId(1)));
        refuseOrdersUpTo(SHORT_DAY_REQUEST_COUNT);
        double shortDayLength = shard.writeSnapshot().length;
        refuseOrdersUpTo(10 * SHORT_DAY_REQUEST_COUNT);

        assertThat(shard.writeSnapshot().length / shortDayLength)
                .as("snapshot growth")
                .isLessThan(1.5);
    }

    private void refuseOrdersUpTo(long endSeqNum) {
        while (lastSeqNum < endSeqNum) {
            FixRequestInputEncoder input = new FixRequestInputEncoder();
            UnsafeBuffer frame = Frame.allocate(input);
            input.session(SESSION)
                    .msgSeqNum(++lastSeqNum)
                    .msgType((byte) FIX44MsgTypes.NewOrderSingle)
                    .clOrdId(new UUID(random.nextLong(), random.nextLong()).toString())
                    .refusalReason(FixReason.BUSY.getCode())
                    .request()
                    .action(Action.ENTER);
            shard.applyInput(frame);
        }
    }
}

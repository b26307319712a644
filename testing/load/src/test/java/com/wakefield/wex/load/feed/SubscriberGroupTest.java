package com.wakefield.wex.load.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.wakefield.wex.config.text.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriberGroupTest {
    @TempDir
    private Path directory;

    @Test
    void shouldSplitTheDefaultMixWithoutLosingASubscriber() {
        assertThat(SubscriberGroup.createDefaults(25))
                .map(SubscriberGroup::count)
                .containsExactly(16, 7, 2);
    }

    @Test
    void shouldReadGroupsAsASpreadsheetSavesThem() throws IOException {
        List<SubscriberGroup> groups =
                readGroups("\uFEFFGroup;Count;Symbols;Stall_ms\r\nvendors;2;ALL;\r\n;;;\r\nphones;30;5;3000\r\n");

        assertThat(groups)
                .containsExactly(
                        new SubscriberGroup("vendors", 2, SubscriberGroup.ALL_SYMBOLS, 10, 100, 0, 0, 0),
                        new SubscriberGroup("phones", 30, 5, 10, 100, 0, 3_000, 0));
    }

    @Test
    void shouldHoldOnlyTheStallsThatEndNearTheEndOfThePeak() throws IOException {
        List<SubscriberGroup> groups = readGroups("group,count,stall_ms,stall_hold_ms\nheld,1,5000,2\nplain,1,5000,");

        assertThat(groups).map(group -> group.holdsStall(2_000_000)).containsExactly(false, false);
        assertThat(groups).map(group -> group.holdsStall(1_999_999)).containsExactly(true, false);
        assertThat(groups).map(group -> group.holdsStall(-1)).containsExactly(true, false);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "group,count|no subscriber groups",
                "group,count/a,1/a,2|already used",
                "group,count,deep_percent/a,1,101|deep_percent",
                "group,count,stall/a,1,5000|rename it to stall_ms",
                "group,count/a,1/b,2/Total,3|total row",
                "group/a|count"
            })
    void shouldNameTheCauseOfAnInvalidFile(String lines, String expectedCause) {
        assertThatThrownBy(() -> readGroups(lines.replace('/', '\n')))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(expectedCause);
    }

    @Test
    void shouldDrawDistinctSymbolsWhenOneHasAllTheWeight() {
        SubscriberGroup group = new SubscriberGroup("screens", 1, 3, 0, 100, 0, 0, 0);

        SubscriberPlan plan = SubscriberPlan.draw(
                0, group, List.of(1L, 2L, 3L, 4L), new double[] {0, 0, 1, 1}, new SplittableRandom(1));

        assertThat(plan.symbols()).containsExactly(3L, 4L, 1L);
    }

    private List<SubscriberGroup> readGroups(String text) throws IOException {
        return SubscriberGroup.readFile(Files.writeString(directory.resolve("groups.csv"), text));
    }
}

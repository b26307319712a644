package com.wakefield.wex.transport.auth;

import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Worker;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs the slow steps of one port's TLS handshakes on a worker, the newest connection first. Under overload, the oldest
 * is closed by its timeout or by {@link UnauthenticatedConnections} before it can log in, so work on it is wasted.
 */
public final class HandshakeScheduler {
    /** Keeps the worker busy between two iterations of the event loop. */
    private static final int MAX_SUBMITTED_COUNT = 8;

    private final EventLoop loop;
    private final Worker worker;
    private final ArrayDeque<Task> waitingTasks = new ArrayDeque<>();
    private int submittedCount;

    private record Task(ConnectionExecutor connection, Runnable step) {}

    public HandshakeScheduler(EventLoop loop, String workerName) {
        this.loop = loop;
        this.worker = loop.createWorker(workerName);
    }

    /**
     * Returns the executor of one connection. It skips a task if {@code isClosed}, which must be thread-safe. In either
     * case, {@code onTaskEnd} runs later on the event loop.
     */
    public Executor createExecutor(BooleanSupplier isClosed, Runnable onTaskEnd) {
        return new ConnectionExecutor(isClosed, onTaskEnd);
    }

    private void submitWaitingTasks() {
        // The worker does not reach these while the overload lasts, and each holds a connection's buffers.
        while (!waitingTasks.isEmpty()
                && waitingTasks.getFirst().connection().isClosed.getAsBoolean()) {
            waitingTasks.removeFirst().connection().onTaskEnd.run();
        }
        while (!waitingTasks.isEmpty() && submittedCount < MAX_SUBMITTED_COUNT) {
            submitTask(waitingTasks.removeLast());
        }
    }

    private void submitTask(Task task) {
        submittedCount++;
        worker.execute(
                () -> {
                    if (!task.connection().isClosed.getAsBoolean()) {
                        task.step().run();
                    }
                },
                () -> {
                    submittedCount--;
                    task.connection().onTaskEnd.run();
                    submitWaitingTasks();
                });
    }

    private final class ConnectionExecutor implements Executor {
        private final BooleanSupplier isClosed;
        private final Runnable onTaskEnd;
        private int taskCount;

        ConnectionExecutor(BooleanSupplier isClosed, Runnable onTaskEnd) {
            this.isClosed = isClosed;
            this.onTaskEnd = onTaskEnd;
        }

        @Override
        public void execute(Runnable step) {
            // The caller is still using the TLS engine.
            loop.execute(() -> scheduleTask(new Task(this, step)));
        }

        private void scheduleTask(Task task) {
            // The second task completes a handshake of TLS 1.2, or follows a HelloRetryRequest.
            if (++taskCount == 2) {
                submitTask(task);
            } else {
                waitingTasks.addLast(task);
                submitWaitingTasks();
            }
        }
    }
}

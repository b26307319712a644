// The events that a node's /events stream sends to the page.

/** The first event of a stream. All state follows, so the page discards what it had. */
interface HelloEvent {
  type: "hello";
  version: number;
  server: string;
  time_ms: number;
}

interface NodeConfig {
  name: string;
  kind: "replica" | "gateway" | "fix-gateway" | "publisher" | "relay";
  host: string;
  /** The partition, FIX shard or tier. */
  group: number;
  console_url: string;
  feed_endpoint: string;
}

interface TopologyEvent {
  type: "topology";
  version: number;
  trading_day: number;
  time_zone: string;
  nodes: NodeConfig[];
  /** By partition, the heaviest first. */
  symbols: string[][];
}

interface StageLatency {
  p50_us: number;
  p99_us: number;
}

interface SampleEvent {
  type: "sample";
  version: number;
  name: string;
  pid: number;
  role: "primary" | "backup" | "recovering" | "up" | "standby" | "fenced";
  ready: boolean;
  monotonic_ms: number;
  /** By metric name, then by the comma-separated label values. */
  metrics: Record<string, Record<string, number>>;
  /** By stage, for the time since the previous sample. */
  latencies: Record<string, StageLatency>;
  /** The requests answered since the previous sample, by their latency in microseconds. */
  order_latency_counts: Record<string, number>;
}

interface DownEvent {
  type: "down";
  name: string;
  cause: string;
  /** Whether the node's process is known to run. */
  running: boolean;
}

/** An entry of the day's history. The stream sends them in any order. */
interface DayEvent {
  type: "event";
  id: string;
  time_ms: number;
  kind: string;
  cause: "planned" | "unplanned" | "routine";
  node: string;
  text: string;
}

type BookLevel = [price: string, quantity: number, orderCount: number];

interface BookEvent {
  type: "book";
  symbol: string;
  timestamp_ns: string;
  status: string;
  halt_reason?: string;
  lower_band?: string;
  upper_band?: string;
  short_sale_restricted?: boolean;
  auction?: { type: string; indicative_price: string | null; paired_quantity: number; surplus: number };
  stale: boolean;
  bids: BookLevel[];
  asks: BookLevel[];
  last_price: string | null;
  last_quantity: number;
  volume: number;
  trade_count: number;
}

/** The stream has subscribed to a symbol, and has no book of it yet. */
interface BookPendingEvent {
  type: "book_pending";
  symbol: string;
}

interface BookErrorEvent {
  type: "book_error";
  message: string;
}

type BookPanelEvent = BookEvent | BookPendingEvent | BookErrorEvent;

type ConsoleEvent = HelloEvent | TopologyEvent | SampleEvent | DownEvent | DayEvent | BookPanelEvent;

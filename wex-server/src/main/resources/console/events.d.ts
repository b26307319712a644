// The events that a node's /events stream sends to the page.

interface NodeConfig {
  name: string;
  kind: "replica" | "gateway" | "fix-gateway" | "publisher" | "relay";
  host: string;
  partition: number;
  tier: number;
  feed_endpoint: string;
}

interface TopologyEvent {
  type: "topology";
  version: number;
  trading_day: number;
  console_urls: string[];
  nodes: NodeConfig[];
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
  role: "primary" | "backup" | "recovering" | "up";
  ready: boolean;
  monotonic_ms: number;
  /** By metric name, then by the comma-separated label values. */
  metrics: Record<string, Record<string, number>>;
  /** By stage, for the time since the previous sample. */
  latencies: Record<string, StageLatency>;
}

interface DownEvent {
  type: "down";
  name: string;
  cause: string;
}

type BookLevel = [price: string, quantity: number, orderCount: number];

interface BookEvent {
  type: "book";
  symbol: string;
  timestamp_ns: string;
  status: string;
  stale: boolean;
  bids: BookLevel[];
  asks: BookLevel[];
  last_price: string | null;
  last_quantity: number;
  volume: number;
  trade_count: number;
}

interface BookErrorEvent {
  type: "book_error";
  message: string;
}

type ConsoleEvent = TopologyEvent | SampleEvent | DownEvent | BookEvent | BookErrorEvent;

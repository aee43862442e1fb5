// The public API's shapes (docs/openapi.yaml), as far as the viewer uses them.

type Scale = "linear" | "log" | "symlog";

interface Orbit {
  azimuth_deg: number;
  elevation_deg: number;
  zoom: number;
  focus: number[];
  lens: "perspective" | "orthographic";
}

interface Camera {
  position: number[];
  target: number[];
  up: number[];
  fov_deg?: number;
  ortho_height?: number;
}

interface Layer {
  value: number;
  width: number;
  opacity: number;
  colour?: number[];
}

interface Style {
  colormap: string;
  scale: Scale;
  range: number[];
  linear_width?: number;
  curve: number[][];
  layers: Layer[];
  opacity: number;
  unit_length: number;
}

type Scaling = Pick<Style, "scale" | "range" | "linear_width">;

/** The plane across `axis` (0 is x) through the point `at`, which is in the middle of the screen. */
interface Slice {
  axis: number;
  at: number[];
  zoom: number;
}

interface Box {
  min: number[];
  max: number[];
}

/** `at` counts the blocks of its tier. */
interface TierBlock {
  tier: number;
  at: number[];
}

/** It counts the voxels of its level, and `max` is exclusive. */
interface VoxelBox {
  level: number;
  min: number[];
  max: number[];
}

/** The values that layers had, and those that they were given for a scale that could not show them. */
type Moved = { from: number; to: number }[];

/** What the user has set, also where the view cannot show it for now. */
interface Own {
  /** Parts of a Style. Its `layers` may be a count. */
  style: Record<string, any>;
  /** `spare` are the placed ones that a lower count leaves out. */
  layers?: { spare: Layer[]; moved: Moved };
  /** The time that was chosen, if that was in another dataset. */
  moment?: { dataset: Dataset; timestep: number };
  /** The last one, while the volume is on show. */
  slice?: Slice;
}

/** A view of which a gateway is to choose the rest. */
type PartialView = Partial<Omit<View, "transfer" | "camera">> & {
  transfer?: Record<string, any>;
  camera?: Partial<Orbit>;
};

/** With a size, and without the ids, `own` and `slice`, it is a request. */
interface View {
  dataset: string;
  /** The very dataset that the view was made for. */
  dataset_id: string;
  /** The same for `colour_by`. */
  colour_dataset_id?: string;
  own: Own;
  timestep: number;
  limit_ms: number;
  camera: Orbit;
  transfer: Style;
  clip?: { min: number[]; max: number[] };
  background?: number[];
  cut?: { octant?: number[]; centre?: number[]; planes?: { point: number[]; normal: number[] }[]; box?: object };
  surfaces?: { value: number; fill?: string }[];
  lighting?: object;
  /** A link may have points in place of the style. */
  colour_by?: { dataset: string; colormap: string } & Scaling;
  transparent?: boolean;
  slice?: Slice;
}

interface FrameRequest extends View {
  width: number;
  height: number;
}

interface Manifest {
  request: Omit<FrameRequest, "camera" | "transfer"> & { camera: Camera };
  dataset_id: string;
  colour_dataset_id?: string;
  seq: number;
  final: boolean;
  /** Across and down. The PNG has a pixel for each. */
  rays: number[];
  /** Only if voxels were rounded. */
  bits?: number;
  blocks: { id: number[]; part?: number[]; level: number[] };
  events: { kind: "timeout" | "failure"; holder: string; level: number; blocks: number[]; parts?: number[] }[];
  limited_by?: { cause: string };
}

interface Frame {
  asked: FrameRequest;
  png: Blob;
  image: ImageBitmap;
  manifest: Manifest;
  tookMs: number;
  arrivedAt: number;
}

interface Notice {
  seq?: number;
  status: "refused" | "superseded" | "late" | "unconnected";
  reason: string;
  message: string;
  retry_limit_ms?: number;
}

interface Dataset {
  beside?: string;
  id: string;
  name: string;
  shape: number[];
  block: number;
  refined?: boolean;
  origin: number[];
  spacing: number[];
  field: string;
  units: string;
  length_units?: string;
  time_units?: string;
  times: number[];
  ready: number[];
}

interface Histogram {
  scale: Scale;
  linear_width?: number;
  edges: number[];
  counts: number[];
  min: number;
  max: number;
  finite_voxels: number;
  no_data_voxels: number;
}

interface HolderStatus {
  name: string;
  group: string;
  state: "up" | "slow" | "down";
  draining: boolean;
  revoked: boolean;
  part_time: boolean;
  speed: number;
  free_bytes: number;
  used_bytes: number;
  copies: number;
}

interface ClusterStatus {
  catalog_up: boolean;
  recovering: boolean;
  recovering_remark?: string;
  catalog_members: Record<string, "up" | "joining" | "damaged" | "down">;
  catalog_seats: number;
  catalog_room: { full: boolean };
  datasets: number;
  blocks: number;
  gateways: string[];
  gateways_by_name: Record<string, string>;
  policy: object;
  certificates_expire: Record<string, number>;
  blocks_counted: boolean;
  holders: HolderStatus[];
  repair: {
    blocks_short: number;
    blocks_short_for_now: number;
    blocks_unreadable: number;
    copies_to_make: number;
    copies_to_move: number;
    copies_made: number;
    copies_stuck: number;
    copies_unrecorded: number;
    current: boolean;
    seconds_left: number;
  };
}

interface CallOptions {
  body?: object;
  read?: (answer: Response) => Promise<unknown>;
  patienceMs?: number;
  /** How long the gateway may give no sign of life, if there is another. */
  silenceMs?: number;
  /** Whether an answer from the gateway's memory is thrown instead of given. */
  mustBeCurrent?: boolean;
  cancel?: AbortSignal;
}

// TypeScript 4.8 does not declare it.
declare class DecompressionStream extends TransformStream<Uint8Array, Uint8Array> {
  constructor(format: "deflate");
}

//! How much of the nodes' disks and memory a run's blocks take.
//!
//! Each source writes one block for each frame, and each block takes whole pages, a journal entry and an entry in
//! memory. So the cost of input depends on how it is split among sources, which is known only once all have opened.

use retune_graph::Graph;

use crate::Footprint;
use crate::model::block::TABLE_CHUNK;
use crate::model::content::max_list_bytes;
use crate::model::frames::{input_shape, input_width};
use crate::model::host_rooms::HostRooms;
use crate::model::view::{Profile, TableEntry, View};
use crate::wire::request::RequestError;

/// The part of each disk that blocks are meant to fill. The rest is the node's disk reserve of 5%, and slack.
const DISK_SHARE: f64 = 0.93;
/// Of that, at least this part is left for copies on spares, and for more versions of tables.
const MIN_RESERVE: f64 = 1.0 / 12.0;
/// Advice on the size of disks leaves the rest of them to spare.
const ADVISED_FILL: f64 = 0.75;
/// Beside its share, a disk needs room for so many whole frames. One is kept for the next frame that is wanted, whose
/// copies may fall anywhere. Without the other, input would come in a frame at a time.
const WHOLE_FRAMES: f64 = 2.0;
/// The part of a node's memory that keeping track of its blocks may take. Plans leave twice this unused.
const INDEX_SHARE: f64 = 0.125;

/// What to assume of the part of an input for which no source has opened yet.
#[derive(Clone, Copy)]
pub(crate) enum Unopened {
    /// One source takes all of it, which costs least.
    OneSource,
    /// Every index of the first axis gets its own source, or several if a source is as narrow as that. This costs most.
    SourcePerIndex,
}

pub(crate) struct StorageNeeds {
    /// For one copy of each position of input.
    disk_per_position: f64,
    memory_per_position: f64,
    /// The part of that disk that each source of the view takes.
    disk_by_source: Vec<f64>,
    /// For tables and snapshots, on each node.
    fixed_disk: f64,
    /// For tables alone.
    pub table_disk: f64,
    /// What a disk may lose since blocks come whole: a frame of each input that often has none.
    rare: f64,
    /// The most that a frame takes.
    pub frame_bytes: u64,
    /// A block that replaces another needs room beside it for a moment.
    pub largest_block: u64,
    /// That, or a chunk of a table or a snapshot, if that is larger. It is zero unless some node has several drives.
    largest_record: u64,
}

/// Why the nodes cannot hold as much input as a program needs at once.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum NoRoom {
    #[error("the nodes' disks are too small for this program; give each --disk {megabytes}MB or more")]
    Disks { megabytes: f64 },
    #[error("the nodes have too little memory to keep track of so many blocks; raise --memory")]
    Memory,
}

impl NoRoom {
    /// The refusal of a request for this cause. `message` says what the request has to do with it.
    pub(crate) fn refusal(self, message: String) -> RequestError {
        match self {
            NoRoom::Disks { .. } => RequestError::DisksTooSmall(message),
            NoRoom::Memory => RequestError::Other(message),
        }
    }
}

impl From<NoRoom> for RequestError {
    fn from(cause: NoRoom) -> RequestError {
        cause.refusal(cause.to_string())
    }
}

impl View {
    /// About how many positions of input the serving nodes can hold. After a loss, the limit of ingress overstates that.
    pub fn input_room(&self, graph: &Graph) -> u64 {
        let serving = self.roster.serving().map(|node| &self.roster[node].profile);
        let by_disk = serving.clone().map(|it| (it, (it.disk_bytes >> 20).clamp(1, u32::MAX.into()) as u32));
        StorageNeeds::new(graph, self, None, Unopened::OneSource).window(by_disk, serving, 0.0)
    }
}

impl StorageNeeds {
    /// `newcomer` is a source that the view lacks: its input, and how many elements it has of each token.
    pub fn new(
        graph: &Graph,
        view: &View,
        newcomer: Option<(usize, usize)>,
        unopened: Unopened,
    ) -> StorageNeeds {
        let sources = view
            .sources
            .iter()
            .map(|source| (source.input, source.range.elements(input_shape(graph, source.input))))
            .chain(newcomer);
        let footprints = view.roster.0.iter().map(|member| member.profile.footprint);
        let footprint = footprints.fold(Footprint::default(), Footprint::max);
        let (mut disk, mut blocks, mut rare, mut frame_bytes, mut largest_block) = (0.0, 0.0, 0.0, 0_u64, 0);
        let mut disk_by_source = vec![0.0; view.sources.len()];
        for (input, endpoint) in graph.inputs.iter().enumerate() {
            let stream = &graph[endpoint.stream];
            let row = stream.shape.elements() / input_width(graph, input);
            let tokens_per_frame = graph.frame as f64 * stream.rate.count as f64 / stream.rate.per as f64;
            let bytes_per_element = stream.shape.elem.bytes() * tokens_per_frame.ceil() as usize;
            let block_bytes = |width: usize| {
                let list = max_list_bytes(graph, input, tokens_per_frame.ceil() as u64, width);
                footprint.on_disk(width * bytes_per_element + list)
            };
            // A slow input has no block in the frames where it has no token.
            let blocks_per_source = tokens_per_frame.min(1.0) / graph.frame as f64;
            for (disk, (_, width)) in
                disk_by_source.iter_mut().zip(sources.clone()).filter(|(_, it)| it.0 == input)
            {
                *disk = blocks_per_source * block_bytes(width) as f64;
            }

            let widths = sources.clone().filter(|&(of, _)| of == input).map(|(_, width)| width);
            let rest = stream.shape.elements().saturating_sub(widths.clone().sum());
            let assumed = match unopened {
                Unopened::OneSource => (rest.min(1), rest),
                Unopened::SourcePerIndex => {
                    let narrowest = widths.clone().fold(row, usize::min);
                    (rest.div_ceil(narrowest), narrowest)
                }
            };
            for (count, width) in widths.map(|width| (1, width)).chain([assumed]) {
                let rate = count as f64 * blocks_per_source;
                let block = block_bytes(width);
                disk += rate * block as f64;
                blocks += rate;
                rare += if tokens_per_frame < 1.0 { count as f64 * block as f64 } else { 0.0 };
                frame_bytes = frame_bytes.saturating_add(block.saturating_mul(count as u64));
                largest_block = largest_block.max(if count > 0 { block } else { 0 });
            }
        }
        let tables = view.tables.iter().filter(|entry| !entry.expired);
        let largest_record = if view.roster.0.iter().any(|member| member.profile.dir.count() > 1) {
            let chunks = tables.clone().map(|entry| footprint.on_disk(entry.bytes.min(TABLE_CHUNK)));
            chunks.fold(largest_block.max(footprint.of_largest_chunk(graph)), u64::max)
        } else {
            0
        };
        let tables: f64 = tables.map(|entry| table_bytes(footprint, entry) as f64).sum();
        StorageNeeds {
            disk_per_position: disk,
            memory_per_position: blocks * f64::from(footprint.index_bytes),
            disk_by_source,
            table_disk: tables,
            fixed_disk: tables + footprint.of_snapshots(graph) as f64,
            rare,
            frame_bytes,
            largest_block,
            largest_record,
        }
    }

    /// The size of one disk that would be as good as all the node's drives.
    ///
    /// A block lies whole on one drive, so each drive but one may be left with too little for another. With that much
    /// left out, a block for which the sum has room fits on the emptiest drive.
    pub fn disk_of(&self, node: &Profile) -> u64 {
        node.disk_bytes.saturating_sub(self.largest_record.saturating_mul(node.dir.count() as u64 - 1))
    }

    /// How many positions of input the nodes can hold twice over, and still restore the copies of any one of them.
    ///
    /// Each node takes its share, which the dealer sees to, and one copy must fit outside the largest host.
    /// Input that has yet to come may not pack at all, so only the `saved_bytes` of packing so far are counted on.
    pub fn window<'a>(
        &self,
        nodes: impl Iterator<Item = (&'a Profile, u32)> + Clone,
        serving: impl Iterator<Item = &'a Profile> + Clone,
        saved_bytes: f64,
    ) -> u64 {
        let saved = saved_bytes / 2.0 / self.disk_per_position;
        let mut shares: Vec<f64> = nodes.clone().map(|(_, share)| f64::from(share)).collect();
        shares.sort_by(|a, b| b.total_cmp(a));
        let total: f64 = shares.iter().sum();
        // Two disks are left out: the one that is lost, and one whose room is of no use to its own single copies.
        let left = total - shares.iter().take(2).sum::<f64>().max(total * MIN_RESERVE);
        let windows = nodes.clone().map(|(profile, share)| {
            let held = (2.0 * f64::from(share) / left).min(1.0 / (1.0 - MIN_RESERVE));
            let on_disk = self.on_disk(self.disk_of(profile) as f64 * DISK_SHARE) / held;
            (on_disk + saved).min(self.in_memory(profile) / held) as u64
        });
        let apart = |room: &dyn Fn(&Profile) -> f64| {
            rooms(serving.clone(), room).despite_a_loss(HostRooms::outside_the_largest) * (1.0 - MIN_RESERVE)
        };
        let on_disk = apart(&|profile| self.on_disk(self.disk_of(profile) as f64 * DISK_SHARE)) + saved;
        windows.min().unwrap_or(0).min(on_disk.min(apart(&|profile| self.in_memory(profile))) as u64)
    }

    /// The disk that one unpacked copy takes of so many `positions` from each source of the view.
    pub fn bytes_of_sources(&self, positions: impl Iterator<Item = u64>) -> f64 {
        self.disk_by_source.iter().zip(positions).map(|(disk, positions)| disk * positions as f64).sum()
    }

    /// How many bytes of input `nodes` can hold twice, with nothing to spare for a loss.
    pub fn bytes_that_fit<'a>(&self, nodes: impl Iterator<Item = &'a Profile>) -> f64 {
        rooms(nodes, |profile| (self.disk_of(profile) as f64 * DISK_SHARE - self.fixed_disk).max(0.0))
            .at_best()
    }

    /// How many positions of unpacked input take so many bytes.
    pub fn positions_in(&self, bytes: f64) -> u64 {
        (bytes / self.disk_per_position) as u64
    }

    /// Whether a node that stores so much has filled the part of its disk that is meant for blocks.
    pub fn is_filled(&self, node: &Profile, stored_bytes: u64) -> bool {
        // It takes a block only if that leaves room to replace one.
        let with_a_block = stored_bytes as f64 + 2.0 * self.largest_block as f64;
        let (disk, snapshots) = (self.disk_of(node) as f64, self.fixed_disk - self.table_disk);
        with_a_block + snapshots > disk * DISK_SHARE
    }

    /// Fails with advice unless `nodes` can take two copies of so many positions, however those are spread. If they
    /// `may_lose` a node, that must hold without any one of them too.
    pub fn check<'a>(
        &self,
        positions: u64,
        nodes: impl Iterator<Item = &'a Profile> + Clone,
        may_lose: bool,
    ) -> Result<(), NoRoom> {
        let positions = positions as f64;
        let fits = |rooms: HostRooms| {
            if may_lose { rooms.despite_a_loss(HostRooms::at_worst) } else { rooms.at_worst() }
        };
        if fits(rooms(nodes.clone(), |profile| self.room(positions, profile))) < positions {
            let disks = fits(rooms(nodes, |_| 1.0)).max(1.0);
            let share = self.bytes(positions / disks) + WHOLE_FRAMES * self.frame_bytes as f64;
            let each = share.min(self.bytes(positions));
            let megabytes = ((each + self.fixed_disk) / ADVISED_FILL / 1e6).ceil();
            return Err(NoRoom::Disks { megabytes });
        }
        if nodes.map(|profile| self.in_memory(profile)).sum::<f64>() < 2.0 * positions {
            return Err(NoRoom::Memory);
        }
        Ok(())
    }

    /// The disk that one of `nodes` must have for its share of so many positions, if two hosts are always to have
    /// room left. As far as its disk allows, that provides for the loss of a node.
    pub fn share<'a>(
        &self,
        positions: u64,
        node: &Profile,
        nodes: impl Iterator<Item = &'a Profile> + Clone,
    ) -> f64 {
        let positions = positions as f64;
        let room_of = |profile: &Profile| self.room(positions, profile);
        let (room, filled) =
            (room_of(node), rooms(nodes.clone(), room_of).despite_a_loss(HostRooms::outside_the_largest));
        let mut part = (2.0 * room / filled).min(1.0);
        // A host needs only one copy, unless a loss can leave it alone.
        if nodes.clone().filter(|it| it.host != node.host).count() >= 2 {
            let neighbours = nodes.filter(|it| it.host == node.host && it.name != node.name).map(room_of);
            let (all, largest) =
                neighbours.fold((0.0, 0.0), |(all, largest), it| (all + it, it.max(largest)));
            part = part.min(room / (room + all - largest));
        }
        (positions * part).min(room) * self.disk_per_position
    }

    /// How large a share of `positions` a node can take. One that has room for them all needs no whole frames beside them.
    fn room(&self, positions: f64, profile: &Profile) -> f64 {
        let disk_bytes = self.disk_of(profile) as f64 * DISK_SHARE - self.bytes(0.0);
        let beside_frames = self.on_disk(disk_bytes - WHOLE_FRAMES * self.frame_bytes as f64);
        if self.on_disk(disk_bytes) >= positions { beside_frames.max(positions) } else { beside_frames }
    }

    /// The disk that one copy of so many positions takes, and the replacement of any block.
    fn bytes(&self, positions: f64) -> f64 {
        positions * self.disk_per_position + self.rare + self.largest_block as f64
    }

    fn on_disk(&self, disk_bytes: f64) -> f64 {
        (disk_bytes - self.fixed_disk).max(0.0) / self.disk_per_position
    }

    fn in_memory(&self, profile: &Profile) -> f64 {
        if self.memory_per_position == 0.0 {
            return f64::INFINITY;
        }
        profile.memory_bytes as f64 * INDEX_SHARE / self.memory_per_position
    }
}

fn rooms<'a>(nodes: impl Iterator<Item = &'a Profile>, room: impl Fn(&Profile) -> f64) -> HostRooms {
    HostRooms::new(nodes.map(|profile| (&*profile.host, room(profile))))
}

/// The disk that one version of a table takes.
pub(crate) fn table_bytes(footprint: Footprint, entry: &TableEntry) -> u64 {
    let (whole, rest) = (entry.bytes / TABLE_CHUNK, entry.bytes % TABLE_CHUNK);
    let last = if rest > 0 { footprint.on_disk(rest) } else { 0 };
    (whole as u64).saturating_mul(footprint.on_disk(TABLE_CHUNK)).saturating_add(last)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The part of the disks' total size that a backlog may take, counted once and unpacked.
    fn backlog(nodes: usize, saved: f64) -> f64 {
        let needs = StorageNeeds {
            disk_per_position: 1.0,
            memory_per_position: 0.0,
            disk_by_source: Vec::new(),
            table_disk: 0.0,
            fixed_disk: 0.0,
            rare: 0.0,
            frame_bytes: 0,
            largest_block: 0,
            largest_record: 0,
        };
        let (profile, total) = (Profile { disk_bytes: 1 << 30, ..Profile::default() }, (nodes << 30) as f64);
        let all = std::iter::repeat_n(&profile, nodes);
        needs.window(all.clone().map(|it| (it, 1000)), all, saved * total) as f64 / total
    }

    #[test]
    fn two_copies_of_the_window_fit_without_a_lost_disk_and_the_emptiest_one() {
        for nodes in [3, 4, 5, 12, 200] {
            // Two disks that are left simply hold everything.
            let left = DISK_SHARE * (nodes - 2).max(2) as f64 / nodes as f64;
            assert!(2.0 * backlog(nodes, 0.0) <= left, "{nodes}");
        }
        assert!(backlog(12, 0.0) > 0.387);
    }

    #[test]
    fn what_packing_has_saved_is_room_for_more() {
        assert!((backlog(12, 0.2) - backlog(12, 0.0) - 0.1).abs() < 1e-6);
    }
}

//! Writes the salvage file on a thread of its own, so that a slow disk holds up no packets.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use retune_formats::Timestamp;
use retune_formats::durable::sync_folder;
use retune_formats::spead::Arrival;
use retune_formats::spead::salvage::{
    Acquittal, Contradiction, Fragment, HEADER_BYTES, MAX_DATAGRAM_BYTES, RECORD_BYTES, Writer,
};
use retune_gateway::{Salvaged, Settings};
use rustix::fs::{Access, access, statvfs};

use super::counts::SalvageCounts;
use crate::{Error, Result};

/// The file is written after so many packets, or when no more are waiting.
const MAX_BATCH: usize = 256;
/// A file that is full is offered no samples for this long, since copying them would take the stream's processor time.
const FULL_INTERVAL: Duration = Duration::from_millis(10);
/// A note that could not be written is tried again so often.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// With more senders than this that contradict the layout, some are noted twice, and their notes are ordinary packets.
const MAX_CONTRADICTORS: usize = 1 << 14;

const TOO_SLOW: &str = "its disk is too slow";

/// With no limit given, the file may always take so much, and more as long as this share of its disk stays free.
const ASSURED_BYTES: u64 = 4 << 30;
const FREE_SHARE: f64 = 0.1;

pub(super) struct SalvageOptions {
    pub path: PathBuf,
    pub max_file_bytes: Option<u64>,
    /// The memory for packets that wait for the disk, besides what the caller can spare.
    pub max_queued_bytes: usize,
    /// The address at which the gateway listens.
    pub destination: SocketAddr,
    /// As in [`Fragment::stream`].
    pub stream: u64,
    /// The moment from which times of arrival count.
    pub epoch: Instant,
}

pub(super) struct Salvager {
    file: Arc<SalvageFile>,
    /// `None` once it has finished.
    writer: Option<(Sender<Queued>, JoinHandle<()>)>,
    fragments: u64,
    /// It is added to the number of each case, so that those of several gateways differ.
    first_case: u64,
    /// The senders whose contradictions have been noted.
    contradictors: HashSet<SocketAddr>,
    has_too_many_contradictors: bool,
    is_queue_limited: bool,
    full_until: Duration,
}

/// A packet that waits for the disk. It is encoded there, since the thread that decodes is short of time just when much
/// is salvaged.
struct Queued {
    arrival: Arrival,
    /// The packet is at least this long.
    bytes: usize,
    encode: Box<dyn FnOnce() -> Vec<u8> + Send>,
    /// Whether it is the note of a contradiction. Without that, samples that the file has already would pass for real.
    /// So no limit keeps it out, and no error is final for it.
    is_note: bool,
}

type Record = (Arrival, Vec<u8>);
/// A file, and how many packets have just been written to it.
type Written = (Arc<File>, u64);

/// What the threads share.
struct SalvageFile {
    options: SalvageOptions,
    queued_bytes: AtomicU64,
    /// Whether it has just had no room for a packet.
    is_full: AtomicBool,
    salvaged: AtomicU64,
    unsaved: AtomicU64,
    /// How many files have been moved away, replaced or cut. Each is followed by one with a new name.
    rotations: AtomicU64,
    /// Why the first packet was unsaved.
    problem: OnceLock<String>,
}

/// The file that is being written.
struct OpenFile {
    file: Arc<File>,
    /// The end of its last whole batch.
    bytes: u64,
}

/// A name for a new salvage file in `folder`, which is created if need be. The default is the current folder.
pub(super) fn new_path(folder: Option<&Path>, slice: &str) -> Result<PathBuf> {
    let prepare = |folder: &Path| {
        let check = || -> io::Result<PathBuf> {
            std::fs::create_dir_all(folder)?;
            access(folder, Access::WRITE_OK | Access::EXEC_OK)?;
            folder.canonicalize()
        };
        check().map_err(|reason| Error::Write { path: folder.into(), reason })
    };
    let folder = match (prepare(folder.unwrap_or(Path::new("."))), folder) {
        // A service often runs in `/`. To refuse to start would lose far more than it saves.
        (Err(_), None) => prepare(&std::env::temp_dir()).inspect(|other| {
            tracing::warn!(
                "the current folder is read-only, so salvage goes to {}; see --salvage",
                other.display()
            )
        }),
        (prepared, _) => prepared,
    }?;
    let (time, random) = (Timestamp::now().strftime("%Y%m%dT%H%M%SZ"), rand::random::<u32>());
    Ok(folder.join(format!("salvage-{slice}-{time}-{random:08x}.pcap")))
}

impl Salvager {
    /// The file is created when the first packet comes.
    pub fn start(options: SalvageOptions) -> Salvager {
        let (queued_bytes, is_full, salvaged, unsaved, rotations, problem) = Default::default();
        let file =
            Arc::new(SalvageFile { options, queued_bytes, is_full, salvaged, unsaved, rotations, problem });
        let ((queue, records), shared) = (channel(), file.clone());
        let write = move || {
            let (written, unsynced) = channel();
            std::thread::scope(|scope| {
                scope.spawn(|| shared.keep_syncing(unsynced));
                shared.keep_writing(&records, written);
            })
        };
        let writer = Builder::new().name("salvager".into()).spawn(write).ok().map(|thread| (queue, thread));
        Salvager {
            file,
            writer,
            fragments: 0,
            first_case: rand::random(),
            contradictors: HashSet::new(),
            has_too_many_contradictors: false,
            is_queue_limited: true,
            full_until: Duration::ZERO,
        }
    }

    pub fn save_datagram(&mut self, arrival: Arrival, datagram: &[u8], spare_bytes: usize) {
        self.save(Queued::datagram(arrival, datagram.into()), spare_bytes);
    }

    /// Whether samples would be lost now. A file that was full a moment ago is taken to be so still.
    pub fn is_refusing(&mut self, now: Duration, spare_bytes: usize) -> bool {
        if self.file.is_full.load(Acquire) {
            self.full_until = now + 10 * FULL_INTERVAL;
        }
        now < self.full_until || self.is_backed_up(spare_bytes)
    }

    fn is_backed_up(&self, spare_bytes: usize) -> bool {
        let SalvageFile { options, queued_bytes, .. } = &*self.file;
        self.is_queue_limited && queued_bytes.load(Relaxed) > (options.max_queued_bytes + spare_bytes) as u64
    }

    fn save(&mut self, packet: Queued, spare_bytes: usize) {
        let problem = if packet.bytes > MAX_DATAGRAM_BYTES {
            "a datagram is too long for it"
        } else if !packet.is_note && self.is_backed_up(spare_bytes) {
            TOO_SLOW
        } else {
            self.file.queued_bytes.fetch_add(packet.footprint(), Relaxed);
            match self.writer.as_ref().map(|(queue, _)| queue.send(packet)) {
                Some(Ok(())) => return,
                _ => "its writer has ended",
            }
        };
        self.file.lose(1, problem);
    }

    pub fn save_samples(
        &mut self,
        arrival: Arrival,
        salvaged: &Salvaged,
        settings: &Settings,
        spare_bytes: usize,
    ) {
        if self.is_backed_up(spare_bytes) || (self.is_queue_limited && self.file.is_full.load(Acquire)) {
            // If it is full, that has been given as the reason already.
            return self.file.lose(salvaged.bytes.len().div_ceil(Fragment::MAX_BYTES) as u64, TOO_SLOW);
        }
        // A loan would keep its whole batch from being used again.
        let is_lent = !salvaged.bytes.is_unique();
        let kept = if is_lent { Bytes::copy_from_slice(&salvaged.bytes) } else { salvaged.bytes.clone() };
        let Settings { tiling, origin, step, .. } = settings;
        let (ranges, order) =
            (tiling.ranges_of(salvaged.lane), tiling.order().map(|it| (it.axes.clone(), it.samples)));
        // The bytes of a reordered heap have a time only as a whole.
        let unit = order.as_ref().map_or(1, |it| it.1);
        let unit_bytes = unit * tiling.cell_bytes();
        let first =
            (salvaged.timestamp.wrapping_sub(*origin).cast_signed() / step.cast_signed()).cast_unsigned();
        let offsets = (salvaged.offset..).step_by(Fragment::MAX_BYTES);
        for (bytes, offset) in kept.chunks(Fragment::MAX_BYTES).zip(offsets) {
            let samples = (offset / unit_bytes * unit) as u64;
            let fragment = Fragment {
                timestamp: salvaged.timestamp.wrapping_add(samples.wrapping_mul(*step)),
                first_antenna: ranges[0].start as u64,
                position: first.wrapping_add(samples),
                skipped_bytes: (offset % unit_bytes) as u64,
                antennas: ranges[0].len() as u64,
                ranges: ranges[1..].into(),
                order: order.clone(),
                stream: self.file.options.stream,
                is_doubted: salvaged.is_doubted(),
                case: salvaged.case.map(|it| self.case(it)),
                is_undescribed: salvaged.cause.is_undescribed(),
                may_have_rival: salvaged.cause.may_have_rival(),
                bytes: &[],
            };
            self.fragments += 1;
            let (samples, index) = (kept.slice_ref(bytes), self.fragments);
            let encode = Box::new(move || Fragment { bytes: &samples, ..fragment }.encode(index));
            self.save(Queued { arrival, bytes: bytes.len(), encode, is_note: false }, spare_bytes);
        }
    }

    pub fn save_acquittal(&mut self, arrival: Arrival, case: u64, spare_bytes: usize) {
        self.fragments += 1;
        self.save_datagram(arrival, &Acquittal { case: self.case(case) }.encode(self.fragments), spare_bytes);
    }

    /// Notes a sender's first contradiction of the layout.
    pub fn save_contradiction(&mut self, arrival: Arrival, spare_bytes: usize) {
        if self.contradictors.len() >= MAX_CONTRADICTORS {
            self.contradictors.clear();
            self.has_too_many_contradictors = true;
        }
        if self.contradictors.insert(arrival.sender) {
            self.fragments += 1;
            let note = Contradiction { stream: self.file.options.stream }.encode(self.fragments);
            let is_note = !self.has_too_many_contradictors;
            self.save(Queued { is_note, ..Queued::datagram(arrival, note) }, spare_bytes);
        }
    }

    /// The file keeps 48 bits of it.
    fn case(&self, number: u64) -> u64 {
        self.first_case.wrapping_add(number) % (1 << 48)
    }

    /// For the gateway's end, when no more packets come and there is time to wait for the disk.
    pub fn lift_queue_limit(&mut self) {
        self.is_queue_limited = false;
    }

    /// Waits until all is on disk. It fails if anything was unsaved.
    pub fn finish(&mut self) -> Result<()> {
        if let Some((queue, thread)) = self.writer.take() {
            drop(queue);
            thread.join().unwrap_or_else(|_| self.file.lose(1, "its writer has panicked"));
        }
        let SalvageFile { unsaved, problem, .. } = &*self.file;
        problem.get().map_or(Ok(()), |why| {
            Err(Error::Unsaved { packets: unsaved.load(Relaxed), path: self.file.path(), why: why.clone() })
        })
    }

    pub fn counts(&self) -> SalvageCounts {
        let (salvaged, unsaved) = (self.file.salvaged.load(Relaxed), self.file.unsaved.load(Relaxed));
        let salvage_file = (salvaged > 0).then(|| self.file.path().display().to_string());
        SalvageCounts { salvaged, unsaved, salvage_file }
    }
}

impl Queued {
    fn datagram(arrival: Arrival, datagram: Vec<u8>) -> Queued {
        Queued { arrival, bytes: datagram.len(), encode: Box::new(|| datagram), is_note: false }
    }

    /// The memory that it takes, with what is needed to encode it.
    fn footprint(&self) -> u64 {
        (self.bytes + size_of::<Queued>() + size_of::<Fragment>()) as u64
    }
}

impl SalvageFile {
    fn path(&self) -> PathBuf {
        match self.rotations.load(Relaxed) {
            0 => self.options.path.clone(),
            count => self.options.path.with_extension(format!("{count}.pcap")),
        }
    }

    /// How far a file of this size may grow now, and why no further.
    fn limit(&self, file_bytes: u64) -> (u64, &'static str) {
        if let Some(bytes) = self.options.max_file_bytes {
            return (bytes, "it has reached --salvage-limit");
        }
        let spare = statvfs(self.path()).map_or(0, |disk| {
            disk.f_bavail
                .saturating_sub((disk.f_blocks as f64 * FREE_SHARE) as u64)
                .saturating_mul(disk.f_frsize)
        });
        (ASSURED_BYTES.max(file_bytes.saturating_add(spare)), "its disk is nearly full; see --salvage-limit")
    }

    /// An error costs only its own batch, since the operator may make room at any time.
    fn keep_writing(&self, records: &Receiver<Queued>, written: Sender<Written>) {
        let (mut open, mut notes, mut has_ended) = (None, Vec::new(), false);
        while !has_ended {
            let retry_after = if notes.is_empty() { Duration::MAX } else { RETRY_INTERVAL };
            let first =
                records.recv_timeout(if self.is_full.load(Relaxed) { FULL_INTERVAL } else { retry_after });
            has_ended = matches!(first, Err(RecvTimeoutError::Disconnected));
            let mut queued = Vec::from_iter(first.into_iter().chain(records.try_iter()).take(MAX_BATCH));
            let batch_bytes = queued.iter().map(Queued::footprint).sum();
            notes.extend(queued.extract_if(.., |it| it.is_note).map(|it| (it.arrival, (it.encode)())));
            // By themselves, since they may fit where a batch does not.
            if !notes.is_empty() {
                self.leave_if_displaced(&mut open);
                match self.write(&mut open, &notes, &written) {
                    Ok(()) => notes.clear(),
                    Err(error) if has_ended => self.lose(notes.len() as u64, &error.to_string()),
                    Err(_) => {}
                }
            }
            if queued.is_empty() {
                self.is_full.store(false, Relaxed);
            } else {
                self.leave_if_displaced(&mut open);
                let batch = self.as_many_as_fit(queued, open.as_ref().map_or(0, |it| it.bytes));
                if let Err(error) = self.write(&mut open, &batch, &written) {
                    self.lose(batch.len() as u64, &error.to_string());
                }
            }
            self.queued_bytes.fetch_sub(batch_bytes, Relaxed);
        }
    }

    /// The others are lost.
    fn as_many_as_fit(&self, queued: Vec<Queued>, file_bytes: u64) -> Vec<Record> {
        let mut file_bytes = file_bytes.max(HEADER_BYTES);
        let (max_bytes, why) = self.limit(file_bytes);
        let mut batch = Vec::new();
        for Queued { arrival, bytes, encode, .. } in queued {
            let datagram = (file_bytes + bytes as u64 <= max_bytes).then(encode);
            file_bytes += RECORD_BYTES + datagram.as_ref().map_or(bytes, Vec::len) as u64;
            match datagram.filter(|_| file_bytes <= max_bytes) {
                Some(datagram) => batch.push((arrival, datagram)),
                None => self.lose(1, why),
            }
        }
        self.is_full.store(file_bytes > max_bytes, Release);
        batch
    }

    fn write(
        &self,
        open: &mut Option<OpenFile>,
        batch: &[Record],
        written: &Sender<Written>,
    ) -> io::Result<()> {
        let mut outcome = self.append(open, batch);
        // It may have been copied just before the write. A packet that is saved twice does no harm.
        if self.leave_if_displaced(open) {
            outcome = self.append(open, batch);
        }
        outcome.map(|file| _ = written.send((file, batch.len() as u64)))
    }

    /// Lets go of a file that has been deleted, replaced or cut, since a write to it would succeed and save nothing.
    fn leave_if_displaced(&self, open: &mut Option<OpenFile>) -> bool {
        let is_displaced = |open: &mut OpenFile| match (self.path().metadata(), open.file.metadata()) {
            (Ok(named), Ok(ours)) => {
                (named.dev(), named.ino()) != (ours.dev(), ours.ino()) || ours.len() < open.bytes
            }
            (Err(error), _) | (_, Err(error)) => {
                matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
            }
        };
        open.take_if(is_displaced).inspect(|_| _ = self.rotations.fetch_add(1, Relaxed)).is_some()
    }

    /// Packets count as salvaged once they are synced. One sync serves all that was written during the last.
    fn keep_syncing(&self, unsynced: Receiver<Written>) {
        while let Ok(first) = unsynced.recv() {
            let batches = Vec::from_iter([first].into_iter().chain(unsynced.try_iter()));
            for batches in batches.chunk_by(|one, next| Arc::ptr_eq(&one.0, &next.0)) {
                let packets = batches.iter().map(|it| it.1).sum();
                match batches[0].0.sync_data() {
                    Ok(()) => _ = self.salvaged.fetch_add(packets, Relaxed),
                    Err(error) => self.lose(packets, &error.to_string()),
                }
            }
        }
    }

    /// Creates the file if need be. After an error, it is cut back to its last whole batch.
    fn append(&self, open: &mut Option<OpenFile>, batch: &[Record]) -> io::Result<Arc<File>> {
        let SalvageOptions { destination, epoch, .. } = &self.options;
        let unix_epoch = UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).saturating_sub(epoch.elapsed());
        let mut pcap = Vec::new();
        let mut writer = Writer::new(&mut pcap, *destination)?;
        for (arrival, datagram) in batch {
            writer.write(unix_epoch + arrival.time, arrival.sender, datagram)?;
        }
        let OpenFile { file, bytes } = match open {
            Some(open) => open,
            None => open.insert(self.create()?),
        };
        let new = &pcap[HEADER_BYTES.min(*bytes) as usize..];
        file.write_all_at(new, *bytes).inspect_err(|_| _ = file.set_len(*bytes))?;
        *bytes += new.len() as u64;
        Ok(file.clone())
    }

    fn create(&self) -> io::Result<OpenFile> {
        // An earlier file may have been given the next name.
        while self.path().metadata().is_ok_and(|it| it.len() > 0) {
            self.rotations.fetch_add(1, Relaxed);
        }
        let path = self.path();
        std::fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        let file = File::create(&path)?;
        sync_folder(&path)?;
        tracing::info!("what cannot go into the stream is being saved in {}", path.display());
        Ok(OpenFile { file: Arc::new(file), bytes: 0 })
    }

    fn lose(&self, packets: u64, why: &str) {
        self.unsaved.fetch_add(packets, Relaxed);
        self.problem.get_or_init(|| {
            tracing::error!(
                "packets are being lost, since {} cannot take them: {why}",
                self.path().display()
            );
            why.into()
        });
    }
}

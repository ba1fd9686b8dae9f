//! Writes the salvage file on a thread of its own, so that a slow disk holds up no packets.

use std::fs::File;
use std::io::{self, BufWriter, Seek};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, UNIX_EPOCH};

use retune_formats::Timestamp;
use retune_formats::durable::sync_folder;
use retune_formats::spead::Arrival;
use retune_formats::spead::salvage::{Fragment, HEADER_BYTES, MAX_DATAGRAM_BYTES, RECORD_BYTES, Writer};
use retune_gateway::{Cause, Salvaged, Settings};
use rustix::fs::{Access, access};

use super::counts::SalvageCounts;
use crate::{Error, Result};

/// The file is flushed after so many packets, or when no more are waiting. Only then do they count as salvaged.
const MAX_BATCH: usize = 256;

pub(super) struct SalvageOptions {
    pub path: PathBuf,
    pub max_file_bytes: u64,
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
    writer: Option<(Sender<Record>, JoinHandle<()>)>,
    /// The size that the file will have when all that is queued has been written.
    file_bytes: u64,
    fragments: u64,
    is_queue_limited: bool,
}

type Record = (Arrival, Vec<u8>);

/// What the two threads share.
struct SalvageFile {
    options: SalvageOptions,
    queued_bytes: AtomicU64,
    salvaged: AtomicU64,
    unsaved: AtomicU64,
    /// Why the first packet was unsaved.
    problem: OnceLock<String>,
}

/// A name for a new salvage file in `folder`, which is created if need be. The default is the current folder.
pub(super) fn new_path(folder: Option<&Path>, input: &str, settings: &Settings) -> Result<PathBuf> {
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
    let (start, end) = (settings.antennas.start, settings.antennas.end);
    let (time, random) = (Timestamp::now().strftime("%Y%m%dT%H%M%SZ"), rand::random::<u32>());
    Ok(folder.join(format!("salvage-{input}-{start}-{end}-{time}-{random:08x}.pcap")))
}

impl Salvager {
    /// The file is created when the first packet comes.
    pub fn start(options: SalvageOptions) -> Salvager {
        let (queued_bytes, salvaged, unsaved, problem) = Default::default();
        let file = Arc::new(SalvageFile { options, queued_bytes, salvaged, unsaved, problem });
        let ((queue, records), shared) = (channel(), file.clone());
        let writer = Some((queue, std::thread::spawn(move || shared.keep_writing(&records))));
        Salvager { file, writer, file_bytes: HEADER_BYTES, fragments: 0, is_queue_limited: true }
    }

    pub fn save_datagram(&mut self, arrival: Arrival, datagram: &[u8], spare_bytes: usize) {
        let (bytes, SalvageFile { options, queued_bytes, .. }) = (record_bytes(datagram), &*self.file);
        let max_queued_bytes = (options.max_queued_bytes + spare_bytes) as u64;
        let problem = if self.file_bytes + bytes > options.max_file_bytes {
            "it has reached --salvage-limit"
        } else if datagram.len() > MAX_DATAGRAM_BYTES {
            "a datagram is too long for it"
        } else if self.is_queue_limited && queued_bytes.load(Relaxed) > max_queued_bytes {
            "its disk is too slow"
        } else {
            queued_bytes.fetch_add(bytes, Relaxed);
            self.file_bytes += bytes;
            match self.writer.as_ref().map(|(queue, _)| queue.send((arrival, datagram.to_vec()))) {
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
        let cell_bytes = settings.heap_antennas * settings.sample_bytes;
        let offsets = (salvaged.offset..).step_by(Fragment::MAX_BYTES);
        for (bytes, offset) in salvaged.bytes.chunks(Fragment::MAX_BYTES).zip(offsets) {
            let timestamp = salvaged.timestamp.wrapping_add((offset / cell_bytes) as u64);
            let fragment = Fragment {
                timestamp,
                first_antenna: salvaged.antenna,
                position: timestamp.wrapping_sub(settings.origin),
                skipped_bytes: (offset % cell_bytes) as u64,
                antennas: settings.heap_antennas as u64,
                stream: self.file.options.stream,
                is_doubted: matches!(salvaged.cause, Cause::Early | Cause::Conflicting),
                bytes,
            };
            self.fragments += 1;
            self.save_datagram(arrival, &fragment.encode(self.fragments), spare_bytes);
        }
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
        let SalvageFile { options, unsaved, problem, .. } = &*self.file;
        problem.get().map_or(Ok(()), |why| {
            Err(Error::Unsaved {
                packets: unsaved.load(Relaxed),
                path: options.path.clone(),
                why: why.clone(),
            })
        })
    }

    pub fn counts(&self) -> SalvageCounts {
        let (salvaged, unsaved) = (self.file.salvaged.load(Relaxed), self.file.unsaved.load(Relaxed));
        let salvage_file = (salvaged > 0).then(|| self.file.options.path.display().to_string());
        SalvageCounts { salvaged, unsaved, salvage_file }
    }
}

fn record_bytes(datagram: &[u8]) -> u64 {
    RECORD_BYTES + datagram.len() as u64
}

impl SalvageFile {
    /// After an error the file is cut back to its last whole batch, and nothing more is added to it.
    fn keep_writing(&self, records: &Receiver<Record>) {
        let next_batch =
            || Vec::from_iter(records.recv().into_iter().chain(records.try_iter()).take(MAX_BATCH));
        let mut batch = next_batch();
        if !batch.is_empty()
            && let Err(error) = self.write(&mut batch, next_batch)
        {
            // If only the sync has failed, any of the packets may be missing.
            let lost = if batch.is_empty() { self.salvaged.load(Relaxed) } else { batch.len() as u64 };
            self.lose(lost, &error.to_string());
            records.iter().for_each(|_| self.lose(1, "writing has failed"));
        }
    }

    /// Writes `batch` and all that follow it. An error leaves in `batch` the packets that were being written.
    fn write(&self, batch: &mut Vec<Record>, next_batch: impl Fn() -> Vec<Record>) -> io::Result<()> {
        let SalvageOptions { path, destination, epoch, .. } = &self.options;
        let unix_epoch = UNIX_EPOCH.elapsed().unwrap_or(Duration::ZERO).saturating_sub(epoch.elapsed());
        let file = File::create_new(path)?;
        tracing::info!("what cannot go into the stream is being saved in {}", path.display());
        let mut whole_bytes = 0;
        let mut write_all = || {
            let mut writer = Writer::new(BufWriter::with_capacity(1 << 18, &file), *destination)?;
            while !batch.is_empty() {
                for (arrival, datagram) in batch.iter() {
                    writer.write(unix_epoch + arrival.time, arrival.sender, datagram)?;
                    self.queued_bytes.fetch_sub(record_bytes(datagram), Relaxed);
                }
                writer.flush()?;
                whole_bytes = (&file).stream_position()?;
                self.salvaged.fetch_add(batch.len() as u64, Relaxed);
                *batch = next_batch();
            }
            Ok(())
        };
        let outcome = write_all();
        outcome.and(file.set_len(whole_bytes)).and(file.sync_all()).and(sync_folder(path))
    }

    fn lose(&self, packets: u64, why: &str) {
        self.unsaved.fetch_add(packets, Relaxed);
        self.problem.get_or_init(|| {
            tracing::error!(
                "packets are being lost, since {} cannot take them: {why}",
                self.options.path.display()
            );
            why.into()
        });
    }
}

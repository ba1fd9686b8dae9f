//! The store's rate and processor cost, beside the least that any store could cost: overwriting a ring.
//!
//! `cargo run --release -p retune-store --example ring -- FOLDER`

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Instant;

use retune_buffer::Buffer;
use retune_store::{Record, Store, checksum};
use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};

const BACKLOG: usize = 256 << 20;
const TOTAL: usize = 1 << 30;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parent = std::env::args().nth(1).ok_or("name a folder on the disk to measure")?;
    for (len, count) in [(1 << 20, 16), (1 << 20, 1), (64 << 10, 16), (16 << 20, 1)] {
        let (dir, group_len) = (tempfile::tempdir_in(&parent)?, len * count);
        let mut bytes = Buffer::new(group_len);
        rand::fill(&mut bytes[..]);
        let bytes = bytes.freeze();
        let payloads = (0..count).map(|index| bytes.slice(index * len..(index + 1) * len));
        let record =
            |payload: bytes::Bytes| Record { label: Vec::new(), checksum: checksum(&payload), payload };
        let mut group: Vec<_> = payloads.map(record).collect();

        let direct = OFlags::DIRECT.bits() as i32;
        let ring = File::options()
            .write(true)
            .create_new(true)
            .custom_flags(direct)
            .open(dir.path().join("ring"))?;
        let (mut store, _) = Store::open(dir.path(), 4 * BACKLOG as u64)?;
        let (label, mut next) = (|index: usize| index.to_be_bytes().repeat(6), BACKLOG / len);
        for round in ["growing", "steady", "steady", "steady"] {
            let floor = measure(group_len, |at| {
                ring.write_all_at(&bytes, (at % BACKLOG) as u64).and_then(|()| ring.sync_data()).unwrap()
            });
            let ours = measure(group_len, |_| {
                for record in &mut group {
                    store.free(&label(next - BACKLOG / len));
                    (record.label, next) = (label(next), next + 1);
                }
                store.write(&group).unwrap();
            });
            println!("{count:2} x {:5} KiB {round:7}  ring {floor}  store {ours}", len >> 10);
        }
    }
    Ok(())
}

fn measure(step: usize, mut write_at: impl FnMut(usize)) -> String {
    let processor = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (start, busy, gigabytes) = (Instant::now(), processor(), TOTAL as f64 / 1e9);
    (0..TOTAL).step_by(step).for_each(&mut write_at);
    let rate = 1e3 * gigabytes / start.elapsed().as_secs_f64();
    format!("{rate:5.0} MB/s {:.3} core-s/GB", (processor() - busy) / gigabytes)
}

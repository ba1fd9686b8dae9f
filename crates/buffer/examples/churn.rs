//! The processor cost of filling buffers that come and go, from the pool and from the system's allocator.
//!
//! `cargo run --release -p retune-buffer --example churn`

use std::collections::VecDeque;
use std::hint::black_box;

use retune_buffer::Buffer;
use rustix::time::{ClockId, clock_gettime};

const TOTAL: usize = 8 << 30;
const ALIVE: usize = 256 << 20;

fn main() {
    let mixes: [(&str, &[usize]); 3] = [
        ("1 MiB", &[1 << 20]),
        ("64 MiB", &[64 << 20]),
        ("mixed", &[4096, 70_000, 1 << 20, 5 << 20, 40 << 20]),
    ];
    for (name, sizes) in mixes.repeat(3) {
        let system = churn(sizes, |len| vec![0; len]);
        let pool = churn(sizes, Buffer::new);
        let resident = retune_buffer::usage().resident >> 20;
        println!("{name:>7}: system {system:.3}, pool {pool:.3} core-s/GB; pool resident {resident} MiB");
    }
}

fn churn<B: AsMut<[u8]>>(sizes: &[usize], make: impl Fn(usize) -> B) -> f64 {
    let now = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (start, mut queue, mut alive, mut done, mut random) = (now(), VecDeque::<B>::new(), 0, 0, 1u64);
    while done < TOTAL {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
        let len = sizes[(random >> 40) as usize % sizes.len()];
        while alive + len > ALIVE {
            // One of the oldest few dies, as blocks do.
            let victim = (random >> 33) as usize % queue.len().min(4);
            alive -= queue.remove(victim).map_or(0, |mut buffer| buffer.as_mut().len());
        }
        let mut buffer = make(len);
        black_box(buffer.as_mut()).fill(1);
        queue.push_back(buffer);
        (alive, done) = (alive + len, done + len);
    }
    (now() - start) / (done as f64 / 1e9)
}

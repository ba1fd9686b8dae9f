//! What packing saves and costs, for noise at several levels. The bytes are too many for any cache.

use std::time::Instant;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use retune_packing::{Packing, Strips, unpack};

/// A standard frame from a source with three antennas.
const ROW: usize = 6;
const BLOCK: usize = ROW << 16;
const BLOCKS: usize = 256;

fn main() {
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    println!("samples                 size   core-s/GB to pack, unpack");
    report("the load test's", || (random.random_range(-32..32) + random.random_range(0..2)) as f32);
    for rms in [3.0, 6.0, 10.0, 14.0, 18.5, 24.0, 32.0] {
        report(&format!("Gaussian, rms {rms}"), || {
            let (radius, turn) =
                ((-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt(), random.random::<f32>());
            rms * radius * (turn * std::f32::consts::TAU).cos()
        });
    }
}

fn report(name: &str, mut sample: impl FnMut() -> f32) {
    let block: Vec<u8> = (0..BLOCK).map(|_| sample().round() as i8 as u8).collect();
    let blocks: Vec<Bytes> = (0..BLOCKS).map(|_| block.clone().into()).collect();
    retune_buffer::reserve(2 * BLOCK * BLOCKS);
    // As in a run, each result is dropped soon, so that its memory is used again.
    let timed = |blocks: &[Bytes], work: &dyn Fn(&Bytes) -> Bytes| {
        let rounds = (0..9).map(|_| {
            let start = Instant::now();
            blocks.iter().map(work).for_each(drop);
            start.elapsed().as_secs_f64() * 1e9 / (BLOCK * BLOCKS) as f64
        });
        let least = rounds.fold(f64::INFINITY, f64::min);
        (Vec::from_iter(blocks.iter().map(work)), least)
    };
    let (bodies, packing) = timed(&blocks, &|block| Packing::InStrips(Strips::of(0..ROW)).pack(block));
    let (again, unpacking) = timed(&bodies, &|body| unpack(body, BLOCK, 0..BLOCK));
    assert!(again == blocks);
    println!(
        "{name:22} {:5.1}%  {packing:.3}, {unpacking:.3}",
        100.0 * bodies[0].len() as f64 / BLOCK as f64
    );
}

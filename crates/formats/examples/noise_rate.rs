//! How fast one core makes load-test samples, for sources of various sizes.

use std::hint::black_box;
use std::time::Instant;

use retune_formats::{Gaussian, Noise};
use retune_graph::{Elem, Region, Shape};

const BLOCK: usize = 65_536;

fn main() {
    let shape = Shape::new(Elem::Ci8, &[("antenna", 512)]);
    let (noise, gaussian) = (Noise::new(1, 0), Gaussian::new(18.0));
    for antennas in [2, 3, 4, 20, 128, 512] {
        let region = Region([0..antennas].into_iter().collect());
        let even = rate(antennas, |first, block| noise.fill(&shape, first, &region, block));
        let normal = rate(antennas, |first, block| gaussian.fill(noise, &shape, first, &region, block));
        println!("{antennas:3} antennas: {even:.1} GB/s even, {normal:.1} GB/s Gaussian");
    }
}

fn rate(antennas: usize, fill: impl Fn(u64, &mut [u8])) -> f64 {
    let mut block = vec![1; BLOCK * antennas * 2];
    let blocks = (1 << 30) / block.len();
    let started = Instant::now();
    (0..blocks).for_each(|index| fill((index * BLOCK) as u64, black_box(&mut block)));
    (blocks * block.len()) as f64 / started.elapsed().as_secs_f64() / 1e9
}

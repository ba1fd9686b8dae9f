//! How fast one core makes load-test samples, for sources of various sizes.

use std::hint::black_box;
use std::time::Instant;

use retune_formats::Noise;
use retune_graph::{Elem, Region, Shape};

const BLOCK: usize = 65_536;

fn main() {
    let shape = Shape::new(Elem::Ci8, &[("antenna", 512)]);
    for antennas in [2, 3, 4, 20, 128, 512] {
        let region = Region([0..antennas].into_iter().collect());
        let mut block = vec![1; BLOCK * antennas * 2];
        let blocks = (2 << 30) / block.len();
        let started = Instant::now();
        for index in 0..blocks {
            Noise::new(1, 0).fill(&shape, (index * BLOCK) as u64, &region, black_box(&mut block));
        }
        let rate = (blocks * block.len()) as f64 / started.elapsed().as_secs_f64();
        println!("{antennas:3} antennas: {:.1} GB/s", rate / 1e9);
    }
}

//! The telescope's programs, with their real kernels, in every layout.

use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use retune_compiler::{
    Compiled, Layout, Machines, Proposal, SNAPSHOT_FRAMES, Style, random_plan, sensible_choices,
};
use retune_exec::Stretch;
use retune_formats::Noise;
use retune_graph::{Elem, Graph, Position, TableVersion};

use crate::cluster::{Cluster, lengths};
use crate::random::NODES;

const CHANNELS: u64 = 32;
const INTEGRATE: u64 = 4;

/// A small telescope, with counts that fill no whole vectors.
pub struct Telescope {
    pub graph: Arc<Graph>,
    pub inputs: Vec<Bytes>,
    pub tables: Vec<Vec<TableVersion>>,
}

impl Telescope {
    /// The stream ends within a frame, after `frames` whole ones.
    pub fn new(program: &str, frames: u64) -> Telescope {
        let sizes =
            [("antennas", 37), ("channels", CHANNELS), ("beams", 5), ("taps", 4), ("integrate", INTEGRATE)];
        let path = format!("{}/../../programs/{program}.toml", env!("CARGO_MANIFEST_DIR"));
        let loaded =
            retune_stages::load(path, sizes.map(|(name, size)| (name.into(), size.to_string()))).unwrap();
        let tables = loaded.table_versions().unwrap();
        let graph = Graph { frame: 2 * CHANNELS * INTEGRATE, ..loaded.graph };
        let shape = &graph[graph.inputs[0].stream].shape;
        let samples = Noise::new(1, 0).make(shape, 0..frames * graph.frame + 171, &shape.whole());
        Telescope { graph: Arc::new(graph), inputs: vec![samples.into()], tables }
    }

    /// Gives every table new contents from `position` on.
    pub fn change_tables(&mut self, position: u64) {
        for (table, versions) in self.graph.tables.iter().zip(&mut self.tables) {
            let noise = Noise::new(position, 0).make(&table.shape, 0..1, &table.shape.whole());
            let gain = |bytes: &[u8]| (f32::from(bytes[1]) / 200.0).to_le_bytes();
            let bytes =
                if table.shape.elem == Elem::Cf32 { noise.chunks(4).flat_map(gain).collect() } else { noise };
            versions.push(TableVersion::new(Position(position), bytes.into()));
        }
    }

    pub fn whole(&self) -> Stretch {
        Stretch::whole(&self.graph, lengths(&self.graph, &self.inputs))
    }

    pub fn plan(&self, layout: Layout, machines: &Machines) -> Compiled {
        Proposal::new(&self.graph, &Style::from(layout).choices(&self.graph, machines), machines)
            .unwrap()
            .compiled
    }
}

#[test]
fn every_layout_takes_over_from_another_and_matches_the_reference() {
    for program in ["kestrel", "search"] {
        let mut telescope = Telescope::new(program, 22);
        let frame = telescope.graph.frame;
        // On an output's boundary, within an output, and within a spectrum.
        for position in [3 * frame, 7 * frame + CHANNELS, 7 * frame + 2 * CHANNELS + 5, 17 * frame + 1] {
            telescope.change_tables(position);
        }
        let Telescope { graph, inputs, tables } = &telescope;
        let expected = retune_reference::run(graph, tables, inputs).unwrap();

        let mut machines = Machines::alike(11);
        machines.nodes[1].speed = 0.3;
        let sensible = sensible_choices(graph, &machines);
        let sensible =
            sensible.iter().map(|(_, choices)| retune_compiler::compile(graph, choices, &machines).unwrap());
        let plans: Vec<_> = sensible.chain((0..40).map(|seed| random_plan(graph, &NODES, seed))).collect();
        plans.into_par_iter().enumerate().for_each(|(index, plan)| {
            let log = [
                (Position(0), telescope.plan(Layout::ALL[index % Layout::ALL.len()], &machines)),
                (Position(index as u64 % 9 * frame), Compiled::new(graph.clone(), plan).unwrap()),
            ];
            let mut cluster = Cluster::new(&log, inputs, tables, index as u64);
            let (floor, end) = (Position(SNAPSHOT_FRAMES * frame), telescope.whole().positions.end);
            let early: Vec<_> =
                (0..expected.len()).map(|output| cluster.read(output, Position(0)..floor)).collect();
            cluster.raise_floor(floor);
            for (output, early) in early.into_iter().enumerate() {
                let all = [early, cluster.read(output, floor..end)].concat();
                assert!(all == expected[output], "{program}: {}", log[1].1.summary());
            }
        });
    }
}

//! The plain definitions and default tables, through the reference interpreter.

use bytemuck::pod_collect_to_vec;
use retune_formats::array::beam_direction;
use retune_formats::{Noise, Sky};
use retune_graph::{Position, TableVersion};

use super::{Sizes, search};

/// If one of these changes, so have the bits that users get. See docs/arithmetic.md before accepting that.
#[test]
fn golden_digests() {
    let golden = [
        (
            Sizes { antennas: 64, channels: 256, taps: 8, beams: 32, integrate: 16 },
            "f7163069ede235b6afb7b3e7d97301c8",
        ),
        (
            Sizes { antennas: 9, channels: 1024, taps: 8, beams: 5, integrate: 64 },
            "37fbbfc46e19784b25046568237d5446",
        ),
        (
            Sizes { antennas: 37, channels: 8, taps: 5, beams: 11, integrate: 3 },
            "ca2c046e6e7b7aa1320336791c152383",
        ),
        (
            Sizes { antennas: 2, channels: 1, taps: 3, beams: 3, integrate: 1 },
            "5703e33e2ef3ae4415a8c3172d509277",
        ),
    ];
    for (sizes, expected) in golden {
        let mut loaded = search(sizes);
        let mut tables = loaded.table_versions().unwrap();
        let graph = &mut loaded.graph;
        let gains = graph.table("gains").unwrap();
        let (shape, noise) = (&graph[gains].shape, Noise::new(1, 0));
        tables[gains.0] =
            vec![TableVersion::new(Position(0), noise.make(shape, 0..1, &shape.whole()).into())];
        // Rounding to voltages would hide most changes in the last bit of a spectrum.
        let stream = graph.stages[0].writes[0].stream;
        graph.outputs.push(retune_graph::Endpoint {
            name: "spectra".into(),
            stream,
            life: Default::default(),
        });

        let shape = &graph[graph.inputs[0].stream].shape;
        let samples = (3 * sizes.integrate + sizes.taps) * sizes.channels;
        let input = noise.make(shape, 0..samples as u64, &shape.whole());
        let outputs = retune_reference::run(graph, &tables, &[input]).unwrap();
        assert_eq!(&blake3::hash(&outputs.concat()).to_hex()[..32], expected, "{sizes:?}");
    }
}

#[test]
fn the_default_tables_show_the_star_and_the_pulse_in_their_beams() {
    let sizes = Sizes { antennas: 32, channels: 64, taps: 8, beams: 16, integrate: 64 };
    let loaded = search(sizes);
    let mut sky = Sky::new(3, sizes.antennas);
    sky.pulse = 1 << 17..1 << 18;
    let mut input = vec![0; sky.pulse.end as usize * sizes.antennas * 2];
    sky.fill(0, 0..sizes.antennas, &mut input);
    let outputs = retune_reference::run(&loaded.graph, &loaded.table_versions().unwrap(), &[input]).unwrap();
    let [powers, peaks] = [0, 1].map(|output| pod_collect_to_vec::<u8, f32>(&outputs[output]));

    let brightest = |values: &[f32]| {
        let index = (0..values.len()).max_by(|&a, &b| values[a].total_cmp(&values[b])).unwrap();
        beam_direction(index % sizes.beams, sizes.beams)
    };
    // The median leaves out the channel with interference.
    let medians = powers.chunks(sizes.channels).take(sizes.beams).map(|channels| {
        let mut channels = channels.to_vec();
        *channels.select_nth_unstable_by(sizes.channels / 2, f32::total_cmp).1
    });
    assert_eq!(brightest(&Vec::from_iter(medians)), sky.star_direction);
    assert_eq!(brightest(&peaks), sky.pulse_direction);
}

#[test]
fn the_default_weights_leave_room_for_three_products() {
    let loaded = search(Sizes { antennas: 8, channels: 4096, taps: 1, beams: 4, integrate: 1 });
    let weights = loaded.table(loaded.graph.table("weights").unwrap()).unwrap();
    assert!(weights.as_chunks().0.iter().all(|&[re, im]| (re as i8).checked_add(im as i8).is_some()));
}

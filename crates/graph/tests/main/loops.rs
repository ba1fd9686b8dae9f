//! The builder's verdict on a loop against firing it one step at a time.

use proptest::prelude::*;
use retune_graph::{Builder, Definition, Edge, Elem, Fault, Firing, Op, Shape};

#[derive(Debug)]
struct Idle;

impl Op for Idle {
    fn fire(&self, _: Firing<'_>) -> Result<(), Fault> {
        Ok(())
    }

    fn seconds(&self) -> f64 {
        0.0
    }
}

/// A stage of a ring: its firings in a period, how far it peeks beyond its pop, and its delay.
type Link = (u64, u64, u64);

/// Each stream carries this many tokens in a period.
const TOKENS: u64 = 60;

fn build(ring: &[Link]) -> Result<retune_graph::Graph, retune_graph::Diagnostic> {
    let (mut builder, shape) = (Builder::default(), Shape::new(Elem::U8, &[]));
    builder.input("x", shape.clone()).output("y", "s0");
    for (at, &(firings, further, delay)) in ring.iter().enumerate() {
        let step = TOKENS / firings;
        let definition =
            Definition::new(Idle).read(step, step + further).read(step, step).write(step, shape.clone());
        let behind = format!("s{}", (at + ring.len() - 1) % ring.len());
        builder.stage(&format!("s{at}"), definition, vec![Edge::delayed(&behind, delay), Edge::new("x")]);
    }
    builder.finish()
}

fn lives(ring: &[Link]) -> bool {
    let mut waiting: Vec<u64> = ring.iter().map(|&(_, _, delay)| delay).collect();
    (0..2000).all(|_| {
        let ready = (0..ring.len()).find(|&at| waiting[at] >= TOKENS / ring[at].0 + ring[at].1);
        ready
            .inspect(|&at| {
                waiting[at] -= TOKENS / ring[at].0;
                waiting[(at + 1) % ring.len()] += TOKENS / ring[at].0;
            })
            .is_some()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_ring_is_refused_exactly_when_it_would_stop_and_the_advice_is_the_least_that_works(
        ring in prop::collection::vec((prop::sample::select(vec![3u64, 4, 5, 6, 10, 12, 15, 20]), 0..5u64, 0..20u64), 1..5)
    ) {
        let built = build(&ring);
        prop_assert_eq!(built.is_ok(), lives(&ring));
        if let Err(error) = built {
            let help = miette::Diagnostic::help(&error).unwrap().to_string();
            let numbers: Vec<u64> = help.split(|c: char| !c.is_ascii_digit()).filter_map(|word| word.parse().ok()).collect();
            let (mut ring, reader) = (ring.clone(), (numbers[0] as usize + 1) % ring.len());
            ring[reader].2 = numbers[1];
            prop_assert!(lives(&ring));
            ring[reader].2 -= 1;
            prop_assert!(!lives(&ring));
        }
    }
}

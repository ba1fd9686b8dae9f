//! The tuner in a closed loop with a made-up cluster, under made-up troubles and under recorded noise.

mod cases;
mod phases;
mod plant;
#[path = "../../examples/frozen_plans/search.rs"]
mod search;
mod traces;
mod trials;
mod why;

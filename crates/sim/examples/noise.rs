//! Equal nodes at 80% load under nothing but noise, for hours on end: how often does the tuner switch?
//!
//!     cargo run --release -p retune-sim --example noise -- HOURS SEED

use std::time::Duration;

use retune_sim::Scenario;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, hours, seed] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give the hours and a seed".into());
    };
    // The controller logs each decision with its reason.
    tracing_subscriber::fmt().without_time().with_writer(std::io::stderr).init();
    let length = Duration::from_secs_f64(hours.parse::<f64>()? * 3600.0);
    let tally =
        Scenario::noise(seed.parse()?, length).run(false).map_err(|violation| violation.to_string())?;
    println!(
        "{:.1} hours, {} pauses, {} outputs checked: {} switches, the last after {:.0?}",
        tally.simulated.as_secs_f64() / 3600.0,
        tally.faults,
        tally.outputs,
        tally.switches,
        tally.last_switch
    );
    Ok(())
}

//! Refuses programs whose stages or parameters contradict an input's declared band.

use retune_formats::{Band, Observation, Stated};
use retune_graph::{CHANNEL, DeclaredBand, Diagnostic, Elem, Graph, Stream};

use crate::chain::AssumedChannels;

/// Rates that were written with few digits may differ by this part.
const TOLERANCE: f64 = 1e-6;

/// `stated` is of the program, or of the guest with this id. Only that one's stages are checked.
pub fn check_bands(graph: &Graph, stated: &Stated, guest: Option<u64>) -> Result<(), Diagnostic> {
    let declared =
        graph.inputs.iter().filter_map(|input| Some((&graph[input.stream], graph[input.stream].band?)));
    if declared.clone().next().is_none() {
        return Ok(());
    }
    if guest.is_none() {
        declared
            .clone()
            .try_for_each(|(input, band)| check_samples(graph, input, band, stated.sample_rate))?;
    }
    let [sample_rate, frequency] = [stated.sample_rate, stated.frequency].map(|it| it.unwrap_or(f64::NAN));
    let observation = Observation { sample_rate, frequency, start: Default::default() };
    let stages = graph.stages.iter().filter(|stage| stage.life.guest == guest);
    for (stage, assumed) in stages.filter_map(|stage| Some((stage, AssumedChannels::of(graph, stage)?))) {
        let name = &stage.name;
        match Band::of(graph, assumed.spectra, &observation) {
            Some(band) => check_search(name, &assumed, &band)?,
            None if assumed.is_from_declared_band => {
                let message = format!(
                    "`{name}` cannot take the input's band, since its channels may not be all of those"
                );
                let help = "give the search its `order`, `highest` and `lowest`";
                return Err(Diagnostic::new(message).help(help));
            }
            None => {}
        }
    }
    Ok(())
}

/// An input without channels must have as many samples a second as its width implies.
fn check_samples(
    graph: &Graph,
    input: &Stream,
    band: DeclaredBand,
    sample_rate: Option<f64>,
) -> Result<(), Diagnostic> {
    let readers = input.readers.iter().map(|&reader| &graph[reader]);
    let unpacked = readers.clone().filter(|it| it.op.is_unpacker()).map(|it| &graph[it.writes[0].stream]);
    let holds_samples = input.shape.elem != Elem::U8 || readers.clone().any(|it| it.op.is_channelizer());
    for samples in unpacked.chain(holds_samples.then_some(input)) {
        let (name, shape) = (&input.name, &samples.shape);
        let channels = shape.axis(CHANNEL).map(|axis| shape.axes[axis].len);
        match (band.order, channels) {
            (Some(_), Some(_)) => continue,
            (Some(_), None) => {
                let message =
                    format!("the band of `{name}` has an `order`, but {shape} has no axis `channel`");
                return Err(Diagnostic::new(message).help("leave out `order`, or rename the axis"));
            }
            (None, Some(2..)) => {
                let help = "add `order = \"rising\"`, or \"falling\", \"fft\" or \"shifted\"";
                return Err(Diagnostic::new(format!("`{name}` has channels, so its band needs their order"))
                    .help(help));
            }
            (None, _) => {}
        }
        // A byte that `channelize` unpacks is one complex sample or two real ones.
        let each = if shape.elem.is_complex() || shape.elem == Elem::U8 { 1.0 } else { 0.5 };
        let needed = band.width / each * samples.rate.per as f64 / samples.rate.count as f64;
        if let Some(rate) = sample_rate.filter(|rate| (rate - needed).abs() > TOLERANCE * needed) {
            let message = format!(
                "the band of `{name}` is {} Hz wide, which needs a `sample_rate` of {needed}, not {rate}",
                band.width
            );
            let help =
                "`sample_rate` counts the first input's tokens, and a packed token holds several samples";
            return Err(Diagnostic::new(message).help(help));
        }
    }
    Ok(())
}

fn check_search(name: &str, assumed: &AssumedChannels, band: &Band) -> Result<(), Diagnostic> {
    if !assumed.sorted.is_sorted_by_key(|&channel| -band.offset(channel)) {
        let (order, sideband) = (band.order.name(), band.sideband.name());
        let message =
            format!("`{name}` needs channels from the highest frequency down, and would not get them so");
        let help = format!(
            "they come in {order} order, of the {sideband} sideband; a `bursts` or `whiten` with no `order` or `fft_order` sorts those of the declared band"
        );
        return Err(Diagnostic::new(message).help(help));
    }
    let [highest, lowest] = [0, band.channels - 1].map(|place| band.frequency(assumed.sorted[place]));
    let is_off = |given: f64, actual: f64| (given - actual).abs() > band.width / 10.0;
    match assumed.outer.filter(|given| is_off(given[0], highest) || is_off(given[1], lowest)) {
        Some([from, to]) => {
            let message = format!("`{name}` takes its channels to lie from {from} down to {to} Hz");
            Err(Diagnostic::new(message)
                .help(format!("by the declared band, `highest` is {highest} and `lowest` is {lowest}")))
        }
        None => Ok(()),
    }
}

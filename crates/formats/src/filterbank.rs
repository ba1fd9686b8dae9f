//! SIGPROC's filterbank files: one for each beam, with spectra of `f32` from the highest frequency down.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use retune_graph::{Elem, Graph, Shape, Slice, Stream, StreamId};

use crate::durable::sync_folder;
use crate::error::on_file;
use crate::observation::mjd;
use crate::{Error, Observation, Problem};

/// In a path, this stands for the number of the beam.
pub const BEAM: &str = "{beam}";

/// How the tokens of one slice of an output become spectra in files.
#[derive(Clone, Debug)]
pub struct FileSet {
    /// Each file, with its beam.
    files: Vec<(usize, PathBuf)>,
    beams: usize,
    /// For each channel of a file, its place in the slice.
    order: Vec<usize>,
    /// The middle of the first channel of a file, and the step to the next, in hertz.
    frequencies: (f64, f64),
    observation: Observation,
    /// The position at which token zero begins, and the step to the next.
    positions: (f64, f64),
}

impl FileSet {
    /// The stream's channels must be those of a channelizer, which are in FFT order.
    pub fn new(
        path: &Path,
        graph: &Graph,
        stream: StreamId,
        slice: &Slice,
        observation: Observation,
    ) -> Result<FileSet, Error> {
        let unfit = |problem: String| Error { path: path.into(), problem: Problem::Unfit(problem) };
        let (shape, rate) = (&graph[stream].shape, graph[stream].rate);
        let Some(channels) = channels(shape).filter(|&channels| is_whole_band(graph, channels)) else {
            return Err(unfit(format!(
                "a filterbank holds f32[channel] or f32[beam, channel] with all the channels of the band, \
                 and this output is {shape}; write a .npy file"
            )));
        };
        let region = shape.region(slice).0;
        let (beams, taken) =
            (if region.len() == 2 { region[0].clone() } else { 0..1 }, &region[region.len() - 1]);
        let steps = |place: usize| {
            let channel = (taken.start + place) as i64;
            if 2 * channel < channels as i64 { channel } else { channel - channels as i64 }
        };
        let mut order: Vec<usize> = (0..taken.len()).collect();
        order.sort_by_key(|&place| -steps(place));
        if order.windows(2).any(|pair| steps(pair[0]) - steps(pair[1]) != 1) {
            let half = channels.div_ceil(2);
            return Err(unfit(format!(
                "channels {taken:?} are not side by side in frequency; take all, or keep to one side of {half}"
            )));
        }
        let pattern = path.to_string_lossy();
        if beams.len() > 1 && !pattern.contains(BEAM) {
            return Err(unfit(format!(
                "a filterbank holds one beam; put {BEAM} in its name, or choose one with --slice"
            )));
        }
        let width = observation.sample_rate / channels as f64;
        let step = rate.per as f64 / rate.count as f64;
        // A filter's window reaches past the step, which moves the middle of what a token has seen by half as much.
        let reach = (graph.position_of(stream, 0).0 + 1) as f64 - step;
        Ok(FileSet {
            files: beams.map(|beam| (beam, pattern.replace(BEAM, &beam.to_string()).into())).collect(),
            beams: shape.elements() / channels,
            frequencies: (observation.frequency + steps(order[0]) as f64 * width, -width),
            order,
            observation,
            positions: (reach / 2.0, step),
        })
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.files.iter().map(|(_, path)| path.as_path())
    }

    fn spectrum_bytes(&self) -> usize {
        self.order.len() * size_of::<f32>()
    }

    /// For a file that begins with token number `first`.
    fn header(&self, beam: usize, first: u64) -> Vec<u8> {
        let text = |text: &str| [&(text.len() as u32).to_le_bytes(), text.as_bytes()].concat();
        let (whole, real) = (|n: usize| (n as i32).to_le_bytes().into(), |x: f64| x.to_le_bytes().into());
        let (day, fraction) = mjd(self.observation.time(self.positions.0 + first as f64 * self.positions.1));
        let fields: [(_, Vec<u8>); _] = [
            ("source_name", text(&format!("beam{beam}"))),
            ("telescope_id", whole(0)),
            ("machine_id", whole(0)),
            ("data_type", whole(1)),
            ("barycentric", whole(0)),
            ("src_raj", real(0.0)),
            ("src_dej", real(0.0)),
            ("fch1", real(self.frequencies.0 / 1e6)),
            ("foff", real(self.frequencies.1 / 1e6)),
            ("nchans", whole(self.order.len())),
            ("nbeams", whole(self.beams)),
            ("ibeam", whole(beam)),
            ("nbits", whole(32)),
            ("nifs", whole(1)),
            ("tstart", real(day as f64 + fraction)),
            ("tsamp", real(self.positions.1 / self.observation.sample_rate)),
        ];
        let fields = fields.map(|(key, value)| [text(key), value].concat()).concat();
        [text("HEADER_START"), fields, text("HEADER_END")].concat()
    }
}

/// Whether these bytes are a filterbank with no spectrum in it.
pub(crate) fn is_only_header(file: &[u8]) -> bool {
    file.get(4..).is_some_and(|file| file.starts_with(b"HEADER_START")) && file.ends_with(b"HEADER_END")
}

fn channels(shape: &Shape) -> Option<usize> {
    let last = shape.axes.last().filter(|axis| axis.name == "channel")?;
    (shape.elem == Elem::F32 && shape.axes.len() <= 2).then_some(last.len)
}

/// Whether some stage turns each so many positions into as many channels.
fn is_whole_band(graph: &Graph, channels: usize) -> bool {
    graph.streams.iter().any(|Stream { shape, rate, .. }| {
        shape.axis("channel").is_some_and(|axis| shape.axes[axis].len == channels)
            && (rate.count, rate.per) == (1, channels as u64)
    })
}

/// A header has no length in it, so a file is valid as far as it goes.
#[derive(Debug)]
pub struct Writer {
    file_set: FileSet,
    /// Each with the length of its header.
    files: Vec<(File, u64)>,
    tokens: u64,
}

impl Writer {
    /// Starts empty files, in place of any that were there. They will begin with token number `first`.
    pub fn create(file_set: &FileSet, first: u64) -> Result<Writer, Error> {
        for (beam, path) in &file_set.files {
            let write =
                || std::fs::write(path, file_set.header(*beam, first)).and_then(|()| sync_folder(path));
            on_file(path, || Ok(write()?))?;
        }
        Writer::resume(file_set, first)
    }

    /// Opens files that [`Writer::create`] began. It will go on from the end of the shortest.
    pub fn resume(file_set: &FileSet, first: u64) -> Result<Writer, Error> {
        let mut writer = Writer { file_set: file_set.clone(), files: Vec::new(), tokens: u64::MAX };
        for (beam, path) in &file_set.files {
            on_file(path, || {
                let file = File::options().read(true).write(true).open(path)?;
                let header = file_set.header(*beam, first);
                let mut found = vec![0; header.len()];
                if file.read_exact_at(&mut found, 0).is_err() || found != header {
                    let problem =
                        "it was begun with another header; repeat those options, or name another file";
                    return Err(Problem::Unfit(problem.into()));
                }
                let start = header.len() as u64;
                let tokens = (file.metadata()?.len() - start) / file_set.spectrum_bytes() as u64;
                writer.tokens = writer.tokens.min(tokens);
                writer.files.push((file, start));
                Ok(())
            })?;
        }
        Ok(writer)
    }

    pub fn tokens(&self) -> u64 {
        self.tokens
    }

    /// Keeps at most so many tokens. After a power cut, what had not been committed may be rubbish.
    pub fn truncate(&mut self, tokens: u64) -> Result<(), Error> {
        self.tokens = self.tokens.min(tokens);
        self.each(|_, file, end| file.set_len(end))
    }

    /// Adds whole tokens of the slice.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let (order, spectrum_bytes) = (&self.file_set.order, self.file_set.spectrum_bytes());
        let token_bytes = spectrum_bytes * self.files.len();
        assert!(bytes.len().is_multiple_of(token_bytes), "not a whole number of tokens");
        self.each(|index, file, end| {
            let spectra = bytes.chunks(spectrum_bytes).skip(index).step_by(self.files.len());
            let values: Vec<[u8; 4]> = spectra
                .flat_map(|spectrum| order.iter().map(|&place| spectrum.as_chunks().0[place]))
                .collect();
            file.write_all_at(values.as_flattened(), end)
        })?;
        self.tokens += (bytes.len() / token_bytes) as u64;
        Ok(())
    }

    /// Makes all that was appended survive a power cut.
    pub fn commit(&mut self) -> Result<(), Error> {
        self.each(|_, file, _| file.sync_data())
    }

    /// `work` is given each file's number, the file, and where its tokens end.
    fn each(&self, work: impl Fn(usize, &File, u64) -> std::io::Result<()>) -> Result<(), Error> {
        let bytes = self.tokens * self.file_set.spectrum_bytes() as u64;
        let mut files = self.files.iter().zip(self.file_set.paths()).enumerate();
        files.try_for_each(|(index, ((file, start), path))| {
            on_file(path, || Ok(work(index, file, start + bytes)?))
        })
    }
}

//! Writing a consumer's tokens to a file or a pipe. Nothing is confirmed until it is safe there.
//!
//! A `.npy` file knows how many tokens it has, but not of which stream or from where. That is kept in a
//! hidden file beside it, its *provenance*, by which a later recording can tell that it should go on.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use retune_formats::npy::{Reader, Writer};
use retune_graph::Slice;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use crate::endpoint::{check_slice, find_output};
use crate::{Client, Consumer, ConsumerOptions, Error, Result};

const SYNC_EVERY: Duration = Duration::from_millis(200);

pub struct Recording {
    consumer: Consumer,
    sink: Sink,
    first: u64,
}

enum Sink {
    File { writer: Writer, _lock: File },
    Pipe(Box<dyn Write + Send>),
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Provenance {
    run: String,
    output: String,
    /// The number of the file's first token.
    first: u64,
    slice: Slice,
}

impl Recording {
    /// A token counts as safe once the pipe has taken it, so after a crash the last few may come again.
    pub async fn to_pipe(
        client: &Client,
        output: &str,
        options: ConsumerOptions,
        pipe: impl Write + Send + 'static,
    ) -> Result<Recording> {
        let consumer = client.consumer(output, options).await?;
        Ok(Recording { first: consumer.position(), consumer, sink: Sink::Pipe(Box::new(pipe)) })
    }

    /// Goes on with the file if it is of this run, output and slice. Otherwise starts it afresh, unless it
    /// may hold tokens that the cluster has forgotten.
    pub async fn to_file(
        client: &Client,
        output: &str,
        mut options: ConsumerOptions,
        path: &Path,
    ) -> Result<Recording> {
        let (run, graph) = client.run().await?;
        let whole = find_output(&graph, output)?.1;
        check_slice(whole, &options.slice)?;
        let shape = whole.sliced(&options.slice);
        let (run, slice) = (format!("{:016x}", run.0), options.slice.clone());
        let ours =
            |first| Provenance { run: run.clone(), output: output.into(), first, slice: slice.clone() };

        let lock = lock(path)?;
        let has_contents = lock.metadata().map_err(failed(path))?.len() > 0;
        let found = Provenance::read(path).filter(|_| has_contents);
        let (consumer, writer, first) = match found {
            Some(found) if found == ours(found.first) => {
                let mut writer = Writer::resume(path, &shape)?;
                // The last life may have been killed between writing and syncing.
                writer.commit()?;
                options.from = Some(found.first + writer.tokens());
                (client.consumer(output, options).await?, writer, found.first)
            }
            Some(found) if found.run == run => return Err(would_lose(path)),
            _ => {
                let consumer = client.consumer(output, options).await?;
                let first = consumer.position();
                if found.is_none()
                    && first > 0
                    && Reader::open(path, &shape).is_ok_and(|file| file.tokens() > 0)
                {
                    return Err(would_lose(path));
                }
                // In this order, no crash leaves a provenance that describes other contents.
                Provenance::remove(path)?;
                let mut writer = Writer::create(path, &shape)?;
                writer.commit()?;
                ours(first).write(path)?;
                (consumer, writer, first)
            }
        };
        if format!("{:016x}", consumer.run().0) != run {
            return Err(retune_protocol::Failure::Stopped.into());
        }
        Ok(Recording { consumer, sink: Sink::File { writer, _lock: lock }, first })
    }

    /// The number of the first token in the file or pipe.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// Returns at the end of the stream. `written` is told of each delivery's bytes.
    pub async fn run(self, mut written: impl FnMut(u64)) -> Result<()> {
        let Recording { mut consumer, mut sink, .. } = self;
        consumer.confirm(consumer.position());
        let mut sync_at = None;
        let outcome = loop {
            let next = match sync_at {
                Some(deadline) if Instant::now() >= deadline => None,
                Some(deadline) => timeout_at(deadline, consumer.next()).await.ok(),
                None => Some(consumer.next().await),
            };
            match next {
                Some(Ok(Some(delivery))) => {
                    written(delivery.bytes.len() as u64);
                    sink = sink.apart(move |sink| sink.append(&delivery.bytes)).await?;
                    sync_at.get_or_insert(Instant::now() + SYNC_EVERY);
                }
                Some(end) => break end.map(drop),
                None => {
                    sink = sink.apart(Sink::sync).await?;
                    consumer.confirm(consumer.position());
                    sync_at = None;
                }
            }
        };
        sink.apart(Sink::sync).await?;
        outcome?;
        consumer.confirm(consumer.position());
        consumer.commit().await
    }
}

impl Sink {
    /// Works on another thread, so that the consumer's links stay alive however slow the disk or pipe.
    async fn apart(mut self, work: impl FnOnce(&mut Sink) -> Result<()> + Send + 'static) -> Result<Sink> {
        spawn_blocking(move || work(&mut self).map(|()| self)).await.expect("writing panicked")
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        match self {
            Sink::File { writer, .. } => Ok(writer.append(bytes)?),
            Sink::Pipe(pipe) => {
                pipe.write_all(bytes).and_then(|()| pipe.flush()).map_err(failed("the pipe".as_ref()))
            }
        }
    }

    fn sync(&mut self) -> Result<()> {
        match self {
            Sink::File { writer, .. } => Ok(writer.commit()?),
            Sink::Pipe(_) => Ok(()),
        }
    }
}

impl Provenance {
    fn beside(path: &Path) -> PathBuf {
        path.with_file_name(format!(".{}.retune", path.file_name().unwrap_or_default().display()))
    }

    fn read(path: &Path) -> Option<Provenance> {
        toml::from_str(&std::fs::read_to_string(Provenance::beside(path)).ok()?).ok()
    }

    fn remove(path: &Path) -> Result<()> {
        let path = Provenance::beside(path);
        if path.exists() {
            std::fs::remove_file(&path).and_then(|()| sync_folder(&path)).map_err(failed(&path))
        } else {
            Ok(())
        }
    }

    fn write(&self, path: &Path) -> Result<()> {
        let (path, text) = (Provenance::beside(path), toml::to_string(self).expect("it is plain data"));
        let draft = path.with_extension("draft");
        let write = || {
            std::fs::write(&draft, text)?;
            File::open(&draft)?.sync_all()?;
            std::fs::rename(&draft, &path)?;
            sync_folder(&path)
        };
        write().map_err(failed(&path))
    }
}

fn sync_folder(of: &Path) -> std::io::Result<()> {
    File::open(std::path::absolute(of)?.parent().unwrap_or(of))?.sync_all()
}

fn lock(path: &Path) -> Result<File> {
    let file = File::options().append(true).create(true).open(path).map_err(failed(path))?;
    match file.try_lock() {
        Err(std::fs::TryLockError::WouldBlock) => {
            Err(Error::Invalid(format!("another reader is writing {}", path.display())))
        }
        // Some network file systems have no locks, which is no reason to refuse them.
        _ => Ok(file),
    }
}

fn would_lose(path: &Path) -> Error {
    let path = path.display();
    Error::Invalid(format!(
        "{path} may hold output of this run that cannot be read again; move it, or name another file"
    ))
}

fn failed(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    move |reason| Error::Write { path: path.into(), reason }
}

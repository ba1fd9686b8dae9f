//! The last step of a handshake, if the dialler asks for an arena.
//!
//! 1. The listener binds an abstract Unix socket, and sends a secret over the link.
//! 2. The dialler connects a socket of its own to that one, and says whether it could.
//! 3. The listener passes a memory file between the two, and says whether it could.
//!
//! Both sockets' names are digests of the secret and of the network namespace, and each is bound before the other end
//! relies on it. So only the peer that has shaken hands gets the file. Where any of this fails, as between containers or
//! the machines of a rack, the link goes on without an arena. The listener takes no file from anybody, since even
//! closing a stranger's can block.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use memmap2::{MmapMut, MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketAddrUnix, SocketFlags, SocketType,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::{ARENA_BYTES, Arena, Budget};

type Secret = [u8; 32];

/// The dialler's half.
pub async fn request(link: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Option<Arena>> {
    let mut secret = Secret::default();
    link.read_exact(&mut secret).await?;
    let socket = or_without(connect(&secret));
    say(link, &[socket.is_some().into()]).await?;
    let is_sent = link.read_u8().await? == 1;
    Ok(socket.filter(|_| is_sent).and_then(|socket| or_without(receive_memory(&socket))).map(Arena::writer))
}

/// The listener's half. It always has the last word.
pub async fn offer(
    link: &mut (impl AsyncRead + AsyncWrite + Unpin),
    budget: &Budget,
) -> io::Result<Option<Arena>> {
    let secret: Secret = rand::random();
    let socket = or_without(listen(&secret));
    // A name that we do not hold is never given out.
    say(link, &if socket.is_some() { secret } else { rand::random() }).await?;
    let is_connected = link.read_u8().await? == 1;
    let arena = socket.filter(|_| is_connected).and_then(|socket| {
        let _permit = budget.free.clone().try_acquire_owned().ok()?;
        Some(Arena::Reader { memory: or_without(send_memory(&socket, &secret))?, _permit })
    });
    say(link, &[arena.is_some().into()]).await?;
    Ok(arena)
}

async fn say(link: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    link.write_all(bytes).await?;
    link.flush().await
}

fn or_without<T>(result: io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "cannot share memory with a peer")).ok()
}

fn address(secret: &Secret, end: &str) -> io::Result<SocketAddrUnix> {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let namespace = std::fs::metadata("/proc/thread-self/ns/net")?.ino();
    let digest = blake3::keyed_hash(secret, format!("{boot} {namespace} {end}").as_bytes());
    Ok(SocketAddrUnix::new_abstract_name(format!("retune-{digest}").as_bytes())?)
}

fn socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, flags, None)?)
}

/// A socket that hears nobody.
fn listen(secret: &Secret) -> io::Result<OwnedFd> {
    let socket = socket()?;
    net::shutdown(&socket, Shutdown::Read)?;
    net::bind(&socket, &address(secret, "listener")?)?;
    Ok(socket)
}

/// A socket that hears only the listener's, because it is connected before it has a name.
fn connect(secret: &Secret) -> io::Result<OwnedFd> {
    let socket = socket()?;
    net::connect(&socket, &address(secret, "listener")?)?;
    net::bind(&socket, &address(secret, "dialler")?)?;
    Ok(socket)
}

/// Its size is sealed, because touching a mapping beyond the end of its file kills the process.
fn memory_file() -> io::Result<File> {
    let file = File::from(memfd_create("retune-arena", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(ARENA_BYTES as u64)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

fn send_memory(socket: &OwnedFd, secret: &Secret) -> io::Result<MmapRaw> {
    let file = memory_file()?;
    let memory = MmapOptions::new().map_raw_read_only(&file)?;
    let (mut space, files) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file.as_fd()]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    let to = address(secret, "dialler")?;
    net::sendmsg_addr(socket, &to, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?;
    Ok(memory)
}

#[allow(unsafe_code)]
fn receive_memory(socket: &OwnedFd) -> io::Result<MmapMut> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    if let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next()
        && let Some(file) = files.next()
        && fcntl_get_seals(&file)?.contains(SealFlags::SHRINK)
    {
        // SAFETY: the file cannot shrink under the mapping, which is only written to. The listener only reads it.
        return unsafe { MmapMut::map_mut(&file) };
    }
    Err(io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dialler_cannot_resize_the_memory() {
        let file = memory_file().unwrap();
        assert!(file.set_len(0).is_err() && file.set_len(1 << 40).is_err());
    }

    #[test]
    fn a_third_process_can_send_to_neither_socket() {
        let secret = rand::random();
        let _both = (listen(&secret).unwrap(), connect(&secret).unwrap());
        for end in ["listener", "dialler"] {
            let to = address(&secret, end).unwrap();
            assert!(net::sendto(socket().unwrap(), &[0], SendFlags::NOSIGNAL, &to).is_err());
        }
    }

    /// In another namespace the same secret gives other names, as another secret does here.
    #[tokio::test]
    async fn ends_that_cannot_meet_go_on_without_an_arena() {
        let ((mut dialler, mut near), (mut far, mut listener)) =
            (tokio::io::duplex(64), tokio::io::duplex(64));
        tokio::spawn(async move {
            far.read_exact(&mut Secret::default()).await?;
            near.write_all(&rand::random::<Secret>()).await?;
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        });
        let budget = Budget::new(ARENA_BYTES);
        let (writer, reader) =
            tokio::try_join!(request(&mut dialler), offer(&mut listener, &budget)).unwrap();
        assert!(writer.is_none() && reader.is_none());
    }
}

"""What the tests of this folder share."""

import struct
import subprocess

import numpy as np
from testbed import RETUNE, Call, require

import retune


def copying(folder, token="u32[lane=4]", frame=1024, parameters="", name="copy"):
    """Writes a program whose output `out` equals its input `x`, and loads it."""
    path = folder / f"{name}.toml"
    token = token if token.startswith("{") else f'"{token}"'
    path.write_text(
        f"frame = {frame}\n[parameters]\n{parameters}\n[inputs]\nx = {token}\n"
        '[stages.y]\nkind = "copy"\nfrom = "x"\n[outputs]\nout = "y"\n'
    )
    return retune.Program.load(path)


def load(folder, text, name="program"):
    (folder / f"{name}.toml").write_text(text)
    return retune.Program.load(folder / f"{name}.toml")


def counting(first, end, lanes=4):
    """Tokens that all differ, none of them zero."""
    return np.arange(first * lanes + 1, end * lanes + 1, dtype=np.uint32).reshape(-1, lanes)


def start(bed, line):
    """Starts a command in the test's folder."""
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    child = subprocess.Popen([RETUNE, "-c", bed.file, *line.split()], cwd=bed.folder, **pipes)
    bed.processes[f"command {child.pid}"] = child
    return child


def tries(bed, line, seconds=40):
    """Whether the command succeeded, and what it said, as one line."""
    child = start(bed, line)
    said = child.communicate(timeout=seconds)[0]
    return child.returncode == 0, " ".join(word for word in said.split() if word not in "│|")


def does(bed, line, seconds=40):
    is_done, said = tries(bed, line, seconds)
    require(is_done, f"`retune {line}` to succeed, but it said: {said}")
    return said


def within(seconds, function, *arguments, **options):
    """The call, once it has ended or the time is up. `has_ended` says which."""
    call = Call(function, *arguments, **options)
    call.has_ended = call.ends_within(seconds)
    return call


def vdif(values, first_frame, second, samples=64):
    """Frames of one thread of real 8-bit samples, which state no rate (EDV 0)."""
    frames = []
    for number, part in enumerate(values.reshape(-1, samples), first_frame):
        words = [second, 40 << 24 | number, (32 + samples) // 8, 7 << 26, 0, 0, 0, 0]
        frames.append(struct.pack("<8I", *words) + (part.view(np.uint8) ^ 0x80).tobytes())
    return b"".join(frames)


def dada(values, **keys):
    usual = dict(
        HEADER="DADA", HDR_VERSION="1.0", HDR_SIZE=4096, UTC_START="2024-03-01-12:00:00", OBS_OFFSET=0
    )
    usual |= dict(
        FILE_SIZE=values.nbytes, FREQ=1400, BW=1, TSAMP=1, NBIT=8, NDIM=2, NPOL=values.shape[1], NCHAN=1
    )
    text = "".join(f"{key} {value}\n" for key, value in (usual | keys).items())
    return text.encode().ljust(4096, b"\0") + values.tobytes()


def filterbank_value(path, key, code="<d"):
    header = path.read_bytes().split(b"HEADER_END")[0]
    return struct.unpack_from(
        code, header, header.index(struct.pack("<i", len(key)) + key.encode()) + 4 + len(key)
    )[0]

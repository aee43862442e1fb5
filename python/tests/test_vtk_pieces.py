"""VTK's XML files in pieces."""

from pathlib import Path

import numpy as np
import pytest
from test_volume import whole
from vtkmodules import vtkIOParallelXML, vtkIOXML
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkImagingCore import vtkRTAnalyticSource

from dlvr import BadVolume, join_parts, open_volume

CELLS = np.arange(1, 49, dtype="f4").reshape(2, 3, 8)
GRID = 'WholeExtent="0 8 0 3 0 2" Origin="1 0 0" Spacing="2 1 1"'


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def piece(low, high, ghost=None, is_marked=True):
    """A ghost layer is out of date."""
    arrays = {("rho", "Float32"): np.where(np.arange(8) == ghost, -1, CELLS)[..., low:high]}
    if is_marked:
        arrays["vtkGhostType", "UInt8"] = (arrays["rho", "Float32"] < 0).astype(int)
    text = "".join(
        f'<DataArray Name="{name}" type="{kind}" format="ascii">{" ".join(map(str, it.flat))}</DataArray>'
        for (name, kind), it in arrays.items()
    )
    return f'<Piece Extent="{low} {high} 0 3 0 2"><CellData>{text}</CellData></Piece>'


def vti(name, *pieces, more=""):
    Path(name).write_text(f'<VTKFile type="ImageData"><ImageData {GRID} {more}>{"".join(pieces)}</ImageData></VTKFile>')
    return name


def pvti(*spans, more=""):
    listed = "".join(
        f'<Piece Extent="{span[0]} {span[1]} 0 3 0 2" Source="{vti(f"{n}.vti", piece(*span), more=more)}"/>'
        for n, span in enumerate(spans)
    )
    arrays = '<PCellData><PDataArray Name="rho" type="Float32"/></PCellData>'
    text = f'<VTKFile type="PImageData"><PImageData {GRID} {more}>{arrays}{listed}</PImageData></VTKFile>'
    Path("a.pvti").write_text(text)
    return "a.pvti"


def test_a_piece_of_a_larger_whole_needs_the_others():
    files = vti("a.vti", piece(0, 3)), vti("b.vti", piece(3, 6)), vti("c.vti", piece(6, 8))
    for layout in {}, {"ranks": (3, 1, 1)}:
        np.testing.assert_array_equal(whole(*join_parts(files, **layout)), CELLS)
    for volume in open_volume("b.vti"), *join_parts(files[:2]), open_volume(pvti((0, 3), (3, 6))):
        with pytest.raises(BadVolume, match=r"--join.*--sparse"):
            whole(volume)
    alone = open_volume("b.vti", sparse=True)
    np.testing.assert_array_equal(whole(alone), CELLS[..., 3:6])
    assert alone.origin == [7, 0, 0]


def test_a_gap_between_the_pieces_of_one_file_is_refused():
    with pytest.raises(BadVolume, match="the cell 3, 0, 0"):
        open_volume(vti("a.vti", piece(0, 3), piece(4, 8)))


def test_owners_come_before_ghosts_by_every_route():
    spans = (0, 5, 4), (3, 8, 3)
    listed, single = pvti(*spans), vti("a.vti", *(piece(*span) for span in spans))
    for volume in open_volume(listed), open_volume(single), *join_parts(["0.vti", "1.vti"]):
        np.testing.assert_array_equal(whole(volume), CELLS)


def test_two_owners_must_agree():
    with pytest.raises(BadVolume, match="other values"):
        whole(open_volume(vti("a.vti", piece(0, 5, 4, False), piece(3, 8, 3, False))))


def test_two_owners_may_differ_by_rounding():
    parts = CELLS[..., :5], np.nextafter(CELLS[..., 4:], np.float32(99))
    np.testing.assert_allclose(whole(*join_parts(parts, offsets=[(0, 0, 0), (4, 0, 0)])), CELLS, rtol=2e-7)


def test_a_list_of_pieces_keeps_its_direction_and_time():
    volume = open_volume(pvti((0, 4), (4, 8), more='Direction="-1 0 0 0 1 0 0 0 1" TimeValues="2.5"'))
    np.testing.assert_array_equal(whole(volume), CELLS[..., ::-1])
    assert (volume.origin, volume.time) == ([-15, 0, 0], 2.5)


def test_a_list_of_rectilinear_pieces_keeps_its_coordinates_and_time():
    spans, grid = [(4, 8), (0, 4)], 'RectilinearGrid WholeExtent="0 8 0 3 0 2"'
    for low, high in spans:
        lines = (" ".join(map(str, line)) for line in (1 + 2 * np.arange(low, high + 1), range(4), range(5, 8)))
        arrays = "".join(f'<DataArray type="Float64" format="ascii">{line}</DataArray>' for line in lines)
        own = piece(low, high).replace("</Piece>", f"<Coordinates>{arrays}</Coordinates></Piece>")
        Path(f"{low}.vtr").write_text(f'<VTKFile type="RectilinearGrid"><{grid}>{own}</RectilinearGrid></VTKFile>')
    time = '<DataArray Name="TimeValue" type="Float64" NumberOfTuples="1" format="ascii">2.5</DataArray>'
    listed = f'<FieldData>{time}</FieldData><PCellData><PDataArray Name="rho" type="Float32"/></PCellData>'
    listed += "<PCoordinates>" + 3 * '<PDataArray type="Float64"/>' + "</PCoordinates>"
    listed += "".join(f'<Piece Extent="{low} {high} 0 3 0 2" Source="{low}.vtr"/>' for low, high in spans)
    Path("a.pvtr").write_text(f'<VTKFile type="PRectilinearGrid"><P{grid}>{listed}</PRectilinearGrid></VTKFile>')
    np.testing.assert_array_equal(whole(volume := open_volume("a.pvtr")), CELLS)
    assert (volume.origin, volume.spacing, volume.time) == ([1, 0, 5], [2, 1, 1], 2.5)


def test_several_times_in_one_file_are_refused():
    with pytest.raises(BadVolume, match="3 timesteps"):
        open_volume(vti("a.vti", piece(0, 8), more='TimeValues="1 2 3"'))


def test_a_listed_piece_that_changes_is_refused():
    volume = open_volume(pvti((0, 4), (4, 8)))
    vti("1.vti", piece(4, 8, 5, False))
    with pytest.raises(BadVolume, match="changed"):
        whole(volume)


@pytest.mark.parametrize("mode", ["Ascii", "Binary", "Appended"])
@pytest.mark.parametrize("writer_of", [vtkIOXML.vtkXMLImageDataWriter, vtkIOParallelXML.vtkXMLPImageDataWriter])
def test_the_pieces_that_vtk_writes_load(writer_of, mode):
    source, writer = vtkRTAnalyticSource(), writer_of()
    source.SetWholeExtent(-3, 5, 2, 8, 0, 4)
    source.Update()
    expected = vtk_to_numpy(source.GetOutput().GetPointData().GetScalars()).reshape(5, 7, 9).copy()
    source.Modified()
    writer.SetInputConnection(source.GetOutputPort())
    writer.SetFileName(name := f"a.{writer.GetDefaultFileExtension()}")
    writer.SetNumberOfPieces(4)
    if name.endswith("pvti"):
        writer.SetEndPiece(3)
    getattr(writer, f"SetDataModeTo{mode}")()
    writer.EncodeAppendedDataOff()
    writer.Write()
    np.testing.assert_array_equal(whole(volume := open_volume(name)), expected)
    assert volume.origin == [-3.5, 1.5, -0.5]
